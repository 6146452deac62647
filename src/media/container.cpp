#include "media/container.h"

#include <algorithm>

#include "media/boxes.h"
#include "media/cenc/encrypted_input.h"
#include "media/cenc/subsamples.h"
#include "media/fmp4.h"
#include "media/unsupported.h"

namespace touchline::media {
namespace {

/// Three packets, each with the sync byte 0x47 ('G'), of which the first begins a table (0x40, '@').
bool is_mpeg_ts(std::string_view bytes) {
  constexpr std::size_t packet_bytes = 188;
  return bytes.size() > 2 * packet_bytes && bytes.starts_with("G@") && bytes[packet_bytes] == 'G' &&
         bytes[2 * packet_bytes] == 'G';
}

/// By another scheme of Common Encryption (ISO 23001-7) than `cbcs`.
bool is_encrypted_otherwise(std::string_view bytes) {
  try {
    cenc::read_tables(bytes);
  } catch (const unsupported&) {
    return true;
  }
  return std::ranges::any_of(cenc::schemes_of(bytes),
                             [](std::string_view scheme) { return scheme != "cbcs"; });
}

container identify_mp4(std::string_view bytes) {
  if (is_encrypted_otherwise(bytes)) {
    return container::encrypted_mp4;
  }
  bool has_moov = false;
  bool has_moof = false;
  bool has_samples = false;
  bool awaits_mdat = false;
  std::string_view rest = bytes;
  while (const auto child = take_box(rest)) {
    has_moov = has_moov || child->type == "moov";
    has_moof = has_moof || child->type == "moof";
    has_samples = has_samples || (child->type == "mdat" && !child->content.empty());
    awaits_mdat = child->type == "moof" || (awaits_mdat && child->type != "mdat");
  }
  if (has_moov) {
    return has_samples || find_box(bytes, {"moov", "mvex"}).empty() ? container::whole_mp4
                                                                    : container::fmp4_init;
  }
  const std::string_view cut_type = field_reader(rest).skip(4).rest().substr(0, 4);
  if (awaits_mdat || cut_type == "moof" || cut_type == "moov") {
    return container::truncated_mp4;
  }
  if (!has_moof) {
    return container::unknown;
  }
  return read_fragments(bytes).absolute_offsets ? container::fmp4_with_absolute_offsets
                                                : container::fmp4_segment;
}

}  // namespace

container identify(std::string_view bytes) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  const std::string_view text = bytes.substr(bytes.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
  if (text.starts_with("#EXTM3U")) {
    return container::hls_playlist;
  }
  if (text.starts_with("WEBVTT")) {
    return container::webvtt;
  }
  if (bytes.starts_with("\x1f\x8b\x08")) {
    return container::gzip;
  }
  if (bytes.starts_with("\x1a\x45\xdf\xa3")) {
    return container::matroska;
  }
  return is_mpeg_ts(bytes) ? container::mpeg_ts : identify_mp4(bytes);
}

}  // namespace touchline::media
