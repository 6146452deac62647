#include "edge/delivery/delivery_counter.h"

#include <algorithm>
#include <utility>

#include "model/ad_play.h"

namespace touchline::edge {
namespace {

constexpr millis delivery_sweep_ms = 1000;
/// Changes of sponsor within one segment, beyond which the oldest are forgotten.
constexpr std::size_t max_runs = 8;
/// From the newest part, or from the segment's closing if that was later.
constexpr millis abandoned_after_ms = 30'000;

bool may_yet_close(const feed::match& match, segment_number number) {
  return number >= match.next() && match.info.ended_ms() == 0 && !match.info.deleted();
}

bool is_in_picture(const feed::match& match, track_id track, const impression& shown) {
  const auto held = match.info.choices().pixels() ? match.find_or_open(shown.segment) : nullptr;
  return model::has_bands(match.info.choices(), held ? held->sealed : match.newest_seal(), track) ||
         ad_play::of(shown);
}

}  // namespace

std::function<void()> delivery_counter::callback_for(const segment_request& request, impression shown) {
  if (!is_in_picture(*request.match, request.track, shown)) {
    return nullptr;
  }
  const session_claims& claims = request.viewer->place.session;
  auto expected = sessions_.expect_delivery(claims.match, claims.session);
  if (request.part == 0 || request.stream) {
    return [this, match = claims.match, session = claims.session, shown, expected = std::move(expected)] {
      count(match, session, shown);
    };
  }
  const segment_key key{claims.session, shown.segment};
  return [this, key, run_id = note_sent(key, request, shown), part = request.part,
          expected = std::move(expected)] { note_arrived(key, run_id, part); };
}

void delivery_counter::count_redirect(const feed::match& match, track_id track, const session_id& session,
                                      const impression& shown) {
  if (is_in_picture(match, track, shown)) {
    sessions_.note_delivery(match.info.id(), session, shown, on_delivery_(session, shown),
                            sessions::delivery_basis::redirected);
  }
}

void delivery_counter::count(match_id match, const session_id& session, const impression& shown) {
  sessions_.note_delivery(match, session, shown, on_delivery_(session, shown));
}

std::uint64_t delivery_counter::note_sent(const segment_key& key, const segment_request& request,
                                          impression shown) {
  segment_in_parts& seen = incomplete_[key];
  if (seen.runs.empty()) {
    seen.match = request.match;
    seen.expected = sessions_.expect_delivery(request.viewer->place.session.match, key.first);
  }
  if (seen.runs.empty() || seen.runs.back().shown.sponsor != shown.sponsor) {
    if (seen.runs.size() == max_runs) {
      seen.runs.erase(seen.runs.begin());
    }
    seen.runs.push_back({.id = ++runs_begun_, .shown = shown});
  }
  seen.runs.back().sent.set(request.part);
  seen.updated_ms = clock_.now_ms();
  if (!sweep_.pending()) {
    sweep_.every(delivery_sweep_ms, [this] { sweep(); });
  }
  return seen.runs.back().id;
}

void delivery_counter::note_arrived(const segment_key& key, std::uint64_t run_id, std::uint16_t part) {
  const auto entry = incomplete_.find(key);
  if (entry == incomplete_.end()) {
    return;
  }
  segment_in_parts& seen = entry->second;
  if (auto* const found = std::ranges::find(seen.runs, run_id, &run::id); found != seen.runs.end()) {
    found->arrived.set(part);
    seen.updated_ms = clock_.now_ms();
  }
  if (count_if_whole(key, seen)) {
    incomplete_.erase(entry);
  }
}

delivery_counter::part_set delivery_counter::shown_from(std::span<const run> runs) {
  part_set shown;
  part_set with_it;
  part_set with_another;
  for (const run& each : runs) {
    if (each.shown.sponsor == runs.front().shown.sponsor) {
      with_it |= each.sent;
      shown |= each.arrived & ~with_another;
    } else {
      with_another |= each.sent & ~with_it;
    }
  }
  return shown;
}

bool delivery_counter::count_if_whole(const segment_key& key, segment_in_parts& seen) {
  const auto closed = seen.match->find(key.second);
  if (!closed) {
    return false;
  }
  seen.expected.reset();
  part_set from_elsewhere;
  for (int part = 1; part < closed->sealed.parts_size(); ++part) {
    from_elsewhere[part] =
        std::ranges::none_of(seen.runs, [part](const run& each) { return each.sent[part]; });
  }
  for (std::span<const run> runs = seen.runs; !runs.empty(); runs = runs.subspan(1)) {
    // An ad is the same at every edge, so another is taken to have sent the earlier parts, as for its
    // receipt.
    const part_set shown = shown_from(runs) | (ad_play::of(runs.front().shown) ? from_elsewhere : part_set());
    if (std::cmp_equal(shown.count(), closed->sealed.parts_size())) {
      count(seen.match->info.id(), key.first, runs.front().shown);
      return true;
    }
  }
  return false;
}

/// A segment that ends before its declared last part closes after all of its parts have been delivered.
void delivery_counter::sweep() {
  absl::erase_if(incomplete_, [this, now_ms = clock_.now_ms()](auto& each) {
    if (may_yet_close(*each.second.match, each.first.second)) {
      each.second.updated_ms = now_ms;
    }
    return count_if_whole(each.first, each.second) || now_ms - each.second.updated_ms >= abandoned_after_ms;
  });
  if (incomplete_.empty()) {
    sweep_.stop();
  }
}

}  // namespace touchline::edge
