#include "manifest/playlists.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "manifest/part_tags.h"
#include "manifest/targets.h"
#include "model/timeline.h"
#include "model/tracks.h"
#include "pixels/layout.h"
#include "util/bytes.h"

namespace touchline::manifest {
namespace {

/// A stock player skips ahead once it falls off the list, and every viewer reloads all of it.
constexpr std::size_t usual_listed_segments = 30;
/// A segment can still be fetched for as long again after it has left the list, as HLS requires.
constexpr millis max_listed_ms = feed::retention_ms / 2;

std::size_t listed_count(const feed::match& match, track_id track, std::size_t most, std::size_t least) {
  std::size_t count = 0;
  millis listed_ms = 0;
  const millis required_ms = millis{target_duration_s(match)} * 3000;  // RFC 8216, 6.2.2
  for (const auto& held : match.seals | std::views::reverse | std::views::take(std::max(most, least))) {
    const bool enough =
        listed_ms > max_listed_ms || (count >= usual_listed_segments && listed_ms >= required_ms);
    if ((enough && count >= least) || !model::has_track(held->sealed, track)) {
      break;
    }
    ++count;
    listed_ms += held->sealed.duration_ms();
  }
  return count;
}

struct entry {
  const model::seal* sealed = nullptr;
  listed_track track;
};

void append_segment(std::string& text, const feed::match& match, const entry& next, const entry& before) {
  const model::seal& sealed = *next.sealed;
  const model::seal* previous = before.sealed;
  const track_id track = next.track.served;
  auto out = std::back_inserter(text);
  if (previous != nullptr && model::discontinuities(sealed) != model::discontinuities(*previous)) {
    text += "#EXT-X-DISCONTINUITY\n";
  }
  const std::string& init = model::init_hash(sealed, track);
  if (!init.empty() && (previous == nullptr || init != model::init_hash(*previous, before.track.served))) {
    fmt::format_to(out, "#EXT-X-MAP:URI=\"init.mp4?v={}\"\n", util::to_hex(init));
  }
  const model::track_media* media = sealed.tracks().empty() ? nullptr : &sealed.tracks(track).media();
  if (media != nullptr && media->hashes().empty()) {
    text += "#EXT-X-GAP\n";
  }
  const millis time_ms =
      sealed.time_ms() + sealed.date_offset_ms() + (media != nullptr ? media->offset_ms() : 0);
  const std::uint32_t duration_ms = media != nullptr ? media->duration_ms() : sealed.duration_ms();
  const std::string date_time =
      absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(time_ms), absl::UTCTimeZone());
  fmt::format_to(out, "#EXT-X-PROGRAM-DATE-TIME:{}\n", date_time);
  if (is_low_latency(match)) {
    append_parts(text, match, sealed, next.track);
  }
  if (sealed.number() < match.next()) {
    fmt::format_to(out, "#EXTINF:{}.{:03},\n{}.m4s{}\n", duration_ms / 1000, duration_ms % 1000,
                   sealed.number(), next.track.parameter('?'));
  }
}

/// What follows CAN-BLOCK-RELOAD. HLS recommends holding back three parts.
std::string part_timing(const feed::match& match) {
  if (!is_low_latency(match)) {
    return {};
  }
  const double target_s = static_cast<double>(part_target_ms(match)) / 1000;
  return fmt::format(",PART-HOLD-BACK={:.3f}\n#EXT-X-PART-INF:PART-TARGET={:.3f}", 3 * target_s, target_s);
}

}  // namespace

std::string live_playlist(const feed::match& match, track_id track,
                          const std::function<track_id(segment_number)>& stand_in, std::size_t most,
                          std::size_t least) {
  const auto listed =
      match.seals | std::views::drop(match.seals.size() - listed_count(match, track, most, least));
  const model::seal& first = listed.empty() ? model::seal::default_instance() : listed.front()->sealed;
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES{}\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      target_duration_s(match), part_timing(match), first.number(), model::discontinuities(first));
  if (first.init_hash().empty() && match.newest_init) {
    text += "#EXT-X-MAP:URI=\"init.mp4\"\n";  // it was published after these segments
  }
  const auto track_at = [&](segment_number number) {
    return listed_track{.wanted = track, .served = stand_in ? stand_in(number) : track};
  };
  entry previous;
  const auto append = [&](const model::seal& sealed) {
    const entry next{&sealed, track_at(sealed.number())};
    append_segment(text, match, next, std::exchange(previous, next));
  };
  for (const auto& held : listed) {
    append(held->sealed);
  }
  // A node can hear of the end before it holds the last segments.
  if (match.info.ended_ms() != 0 && (match.seals.empty() || match.next() >= match.info.segment_count())) {
    text += "#EXT-X-ENDLIST\n";
  } else if (is_low_latency(match)) {
    if (match.open_parts() > 0 && model::has_track(match.open->sealed, track)) {
      append(match.open->sealed);
    }
    append_preload_hint(text, match, track_at(match.next()));
    append_rendition_reports(text, match, track);
  }
  return text;
}

shared_bytes served_init(const model::catalogue& choices, shared_bytes published) {
  return published && choices.pixels() ? share(pixels::composite_init(*published)) : std::move(published);
}

}  // namespace touchline::manifest
