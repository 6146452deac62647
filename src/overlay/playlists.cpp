#include "overlay/playlists.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "media/fmp4.h"
#include "pixels/layout.h"
#include "util/bytes.h"

namespace touchline::overlay {
namespace {

/// A stock player skips ahead once it falls off the list, and every viewer reloads all of it.
constexpr std::size_t max_listed_segments = 30;
/// A segment can still be fetched for as long again after it has left the list, as HLS requires.
constexpr millis max_listed_ms = feed::retention_ms / 2;
/// Room for an encoder that misses two key frames.
constexpr millis late_cut_allowance_ms = 2 * segment_period_ms;
/// Both emsg boxes, with the largest stats layer.
constexpr std::size_t metadata_bytes = std::size_t{3} << 10;
/// HLS demands a figure even before there is a segment to measure.
constexpr std::uint64_t unmeasured_bits_per_s = 1'000'000;

std::size_t listed_count(const feed::match& match) {
  std::size_t count = 0;
  millis listed_ms = 0;
  for (const auto& held : match.seals | std::views::reverse | std::views::take(max_listed_segments)) {
    count += listed_ms <= max_listed_ms ? 1 : 0;
    listed_ms += held->sealed.duration_ms();
  }
  return count;
}

const model::seal& newest_seal(const feed::match& match) {
  return match.seals.empty() ? model::seal::default_instance() : match.seals.back()->sealed;
}

std::uint32_t target_duration_s(const feed::match& match) {
  const model::seal& newest = newest_seal(match);
  return newest.target_duration_s() != 0
             ? newest.target_duration_s()
             : choose_target_duration_s(match.info.choices(), newest.duration_ms(),
                                        !newest.init_hash().empty());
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

std::uint32_t choose_target_duration_s(const model::catalogue& choices, millis first_duration_ms,
                                       bool variable) {
  const millis allowance_ms = variable && choices.max_segment_s() == 0 ? late_cut_allowance_ms : 0;
  const millis longest_ms = std::max(first_duration_ms, segment_period_ms) + allowance_ms;
  return std::max(choices.max_segment_s(), static_cast<std::uint32_t>((longest_ms + 500) / 1000));
}

std::uint64_t bits_per_s(std::size_t bytes, millis duration_ms) {
  const auto over_ms = static_cast<std::uint64_t>(std::max<millis>(duration_ms, 1000));
  return (bytes * 8000 + over_ms - 1) / over_ms;
}

std::string live_playlist(const feed::match& match) {
  const auto listed = match.seals | std::views::drop(match.seals.size() - listed_count(match));
  const model::seal& first = listed.empty() ? model::seal::default_instance() : listed.front()->sealed;
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      target_duration_s(match), first.number(), first.discontinuities());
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

shared_bytes served_init(const model::catalogue& choices, shared_bytes published) {
  return published && choices.pixels() ? share(pixels::composite_init(*published)) : std::move(published);
}

std::string master_playlist(const feed::match& match, const std::vector<std::string>& session_urls) {
  const model::seal& newest = newest_seal(match);
  const millis period_ms = std::max<millis>(newest.duration_ms(), segment_period_ms);
  const shared_bytes served = served_init(match.info.choices(), match.newest_init);
  const auto init = served ? media::read_init(*served) : std::nullopt;
  const std::uint64_t band_bits_per_s =
      init && match.info.choices().pixels() ? pixels::band_bits_per_s(init->width, newest.duration_ms()) : 0;
  std::string attributes =
      fmt::format("BANDWIDTH={}",
                  newest.peak_bits_per_s() == 0
                      ? unmeasured_bits_per_s
                      : newest.peak_bits_per_s() + bits_per_s(metadata_bytes, period_ms) + band_bits_per_s);
  if (init) {
    if (!init->codecs.empty()) {
      attributes += fmt::format(",CODECS=\"{}\"", init->codecs);
    }
    if (init->width != 0) {
      attributes += fmt::format(",RESOLUTION={}x{}", init->width, init->height);
    }
  }
  std::string text = "#EXTM3U\n#EXT-X-VERSION:6\n";
  // Left to itself a player starts three target durations behind, which is more than it needs.
  if (match.info.ended_ms() == 0 && target_duration_s(match) > (period_ms + 500) / 1000) {
    text += fmt::format("#EXT-X-START:TIME-OFFSET=-{}\n", (3 * period_ms + 500) / 1000);
  }
  for (const std::string& url : session_urls) {
    text += fmt::format("#EXT-X-STREAM-INF:{}\n{}/live.m3u8\n", attributes, url);
  }
  return text;
}

}  // namespace touchline::overlay
