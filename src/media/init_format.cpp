#include "media/init_format.h"

#include <algorithm>

#include "media/box_writer.h"
#include "media/codecs.h"
#include "media/fmp4.h"
#include "media/retiming.h"
#include "util/bytes.h"

namespace touchline::media {
namespace {

/// The end of a `tkhd` box: the matrix, the width and the height.
constexpr std::size_t geometry_bytes = 44;

/// An empty edit delays the stream, and the next one says where in the media it begins (8.6.6).
std::int64_t edit_of(std::string_view moov, std::string_view trak, std::uint32_t timescale) {
  const std::uint32_t movie_timescale = field_after_dates(find_box(moov, {"mvhd"}));
  field_reader edits(find_box(trak, {"edts", "elst"}));
  const std::size_t width = edits.number(1) == 1 ? 8 : 4;
  const auto length = static_cast<std::int64_t>(edits.skip(7).number(width));
  std::uint64_t start = edits.number(width);
  if (start >> ((8 * width) - 1) != 0 && movie_timescale != 0) {
    start = edits.skip(4 + width).number(width) -
            static_cast<std::uint64_t>(rescale(length, movie_timescale, timescale));
  }
  return static_cast<std::int64_t>(0 - start);
}

/// An initialisation segment with no other track.
std::string alone(std::string_view moov, const box& trak) {
  std::string init;
  append_box(init, "moov", [&] {
    init += trak.whole;
    append_box(init, "mvex", [&] { init += find_box(moov, {"mvex"}); });
  });
  return init;
}

void append_essence(std::string& out, std::string_view moov, std::string_view trak, const init_info& info) {
  append_number(out, info.track_id, 4);
  append_number(out, info.timescale, 4);
  const std::string_view header = find_box(trak, {"tkhd"});
  out += header.substr(header.size() - std::min(header.size(), geometry_bytes));
  std::string_view entries = field_reader(find_box(trak, {"mdia", "minf", "stbl", "stsd"})).skip(8).rest();
  while (const auto entry = take_box(entries)) {
    append_box(out, entry->type, [&] { out += decoder_configuration(*entry); });
  }
  for (std::string_view rest = find_box(moov, {"mvex"}); const auto child = take_box(rest);) {
    if (child->type == "trex" && field_reader(child->content).skip(4).u32() == info.track_id) {
      out += child->whole;
    }
  }
}

}  // namespace

init_format read_format(std::string_view init) {
  const auto described = read_init(init);
  if (!described) {
    return {.digest = util::sha256(init)};
  }
  init_format format;
  std::string essence;
  const std::string_view moov = find_box(init, {"moov"});
  for (std::string_view rest = moov; const auto child = take_box(rest);) {
    const std::string own = child->type == "trak" ? alone(moov, *child) : "";
    if (const auto info = read_init(own)) {
      append_essence(essence, moov, child->content, *info);
      format.streams.push_back({.track_id = info->track_id,
                                .timescale = info->timescale,
                                .default_sample_duration = info->default_sample_duration,
                                .sound = info->kind == model::audio_track,
                                .aac_channels = aac_channels(own, info->timescale),
                                .edit = edit_of(moov, child->content, info->timescale)});
    }
  }
  std::ranges::stable_partition(
      format.streams, [&](const stream_format& each) { return each.track_id == described->track_id; });
  format.digest = util::sha256(essence);
  return format;
}

}  // namespace touchline::media
