#include "overlay/playlists.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "media/fmp4.h"
#include "util/bytes.h"

namespace touchline::overlay {
namespace {

/// A minute: a stock player skips ahead once it falls off the list, and every viewer reloads all of it.
constexpr std::size_t listed_segments = 30;
/// The variants are alike, so no player chooses by this, but HLS demands one.
constexpr int nominal_bits_per_s = 1'000'000;

/// It rises only while a long segment is listed.
template <class Seals>
millis target_duration_s(const Seals& listed) {
  millis longest_ms = segment_period_ms;
  for (const auto& held : listed) {
    longest_ms = std::max<millis>(longest_ms, held->sealed.duration_ms());
  }
  return (longest_ms + 500) / 1000;
}

void append_segment(std::string& text, const model::seal& sealed, const model::seal* previous) {
  auto out = std::back_inserter(text);
  if (previous != nullptr && sealed.discontinuities() != previous->discontinuities()) {
    text += "#EXT-X-DISCONTINUITY\n";
  }
  if (!sealed.init_hash().empty() && (previous == nullptr || sealed.init_hash() != previous->init_hash())) {
    fmt::format_to(out, "#EXT-X-MAP:URI=\"init.mp4?v={}\"\n", util::to_hex(sealed.init_hash()));
  }
  const std::string date_time =
      absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(sealed.time_ms()), absl::UTCTimeZone());
  fmt::format_to(out, "#EXT-X-PROGRAM-DATE-TIME:{}\n#EXTINF:{}.{:03},\n{}.m4s\n", date_time,
                 sealed.duration_ms() / 1000, sealed.duration_ms() % 1000, sealed.number());
}

}  // namespace

std::string live_playlist(const feed::match& match) {
  const std::size_t count = std::min(match.seals.size(), listed_segments);
  const auto listed = match.seals | std::views::drop(match.seals.size() - count);
  const model::seal& first = listed.empty() ? model::seal::default_instance() : listed.front()->sealed;
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      target_duration_s(listed), first.number(), first.discontinuities());
  if (first.init_hash().empty() && match.newest_init) {
    text += "#EXT-X-MAP:URI=\"init.mp4\"\n";  // it was published after these segments
  }
  const model::seal* previous = nullptr;
  for (const auto& held : listed) {
    append_segment(text, held->sealed, previous);
    previous = &held->sealed;
  }
  // A node can hear of the end before it holds the last segments.
  if (match.info.ended_ms() != 0 && (match.seals.empty() || match.next() >= match.info.segment_count())) {
    text += "#EXT-X-ENDLIST\n";
  }
  return text;
}

std::string master_playlist(const feed::match& match, const std::vector<std::string>& session_urls) {
  std::string attributes = fmt::format("BANDWIDTH={}", nominal_bits_per_s);
  if (const auto init = match.newest_init ? media::read_init(*match.newest_init) : std::nullopt) {
    if (!init->codecs.empty()) {
      attributes += fmt::format(",CODECS=\"{}\"", init->codecs);
    }
    if (init->width != 0) {
      attributes += fmt::format(",RESOLUTION={}x{}", init->width, init->height);
    }
  }
  std::string text = "#EXTM3U\n#EXT-X-VERSION:6\n";
  for (const std::string& url : session_urls) {
    text += fmt::format("#EXT-X-STREAM-INF:{}\n{}/live.m3u8\n", attributes, url);
  }
  return text;
}

}  // namespace touchline::overlay
