#include "edge/delivery/response_sizes.h"

#include <numeric>

#include "edge/delivery/availability.h"

namespace touchline::edge {
namespace {

/// Overlays differ by less than this.
constexpr double clearly_larger = 1.02;

}  // namespace

double response_sizes::segment::bytes() const {
  return std::max(whole, std::reduce(parts.begin(), parts.end()));
}

bool response_sizes::note(const feed::match& match, const render::source_key& key, std::size_t bytes,
                          millis now_ms) {
  const double before = expected(key.match, key.track, key.sequence);
  recent& track = tracks_[{key.match, key.track}];
  track.noted_ms = now_ms;
  const auto [entry, added] = track.segments.try_emplace(key.sequence);
  segment& known = entry->second;
  // One short segment, as at a cue, does not make the others come more often.
  const auto earlier = match.find(match.next() - 2);
  const millis length_ms =
      std::max(match.newest_seal().duration_ms(), earlier ? earlier->sealed.duration_ms() : 0);
  const double a_period = length_ms > 0 ? segment_period_ms / static_cast<double>(length_ms) : 1;
  known.parts.resize(std::max<std::size_t>(known.parts.size(), key.part));
  double& most = key.part == 0 ? known.whole : known.parts[key.part - 1];
  most = std::max(most, static_cast<double>(bytes) * (key.part == 0 ? std::max(a_period, 1.0) : a_period));
  const bool larger = known.bytes() > clearly_larger * before;
  while (added && track.segments.size() > 1 && is_old(match, track.segments.begin()->first)) {
    track.segments.erase(track.segments.begin());
  }
  return larger;
}

void response_sizes::forget_before(millis time_ms) {
  absl::erase_if(tracks_, [time_ms](const auto& each) { return each.second.noted_ms < time_ms; });
}

double response_sizes::expected(match_id match, track_id track, segment_number number) const {
  const auto found = tracks_.find(std::pair(match, track));
  if (found == tracks_.end()) {
    return 0;
  }
  const auto& segments = found->second.segments;
  auto each = std::make_reverse_iterator(segments.upper_bound(number + 1));
  double most = each == segments.rend() ? segments.begin()->second.bytes() : 0;
  // A segment that has not been sent whole is taken to be like the one before.
  for (; each != segments.rend(); ++each) {
    most = std::max(most, each->second.bytes());
    if (each->first < number || (each->first == number && each->second.whole > 0)) {
      break;
    }
  }
  return most;
}

double response_sizes::largest() const {
  double most = 0;
  for (const auto& [key, track] : tracks_) {
    for (const auto& [number, each] : track.segments) {
      most = std::max(most, each.bytes());
    }
  }
  return most;
}

}  // namespace touchline::edge
