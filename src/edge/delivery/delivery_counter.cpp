#include "edge/delivery/delivery_counter.h"

#include <utility>

namespace touchline::edge {
namespace {

constexpr millis sweep_ms = 1000;
/// From the newest delivery, or from the segment's closing if that was later.
constexpr millis abandoned_after_ms = 30'000;

bool may_yet_close(const feed::match& match, segment_number number) {
  return number >= match.next() && match.info.ended_ms() == 0 && !match.info.deleted();
}

}  // namespace

std::function<void()> delivery_counter::callback_for(const segment_request& request, impression shown) {
  if (!request.match->info.choices().pixels()) {
    return nullptr;
  }
  const session_claims& claims = request.viewer->place.session;
  return [this, match = request.match, session = claims.session, shown, part = request.part,
          expected = sessions_.expect_delivery(claims.match, claims.session)] {
    if (part == 0) {
      sessions_.note_delivery(match->info.id(), session, shown);
    } else {
      add_part(session, {match, shown, 1ULL << part, expected, clock_.now_ms()});
    }
  };
}

void delivery_counter::add_part(session_id session, const parts_delivered& one) {
  const auto entry = incomplete_.try_emplace({session, one.shown.segment}, one).first;
  if (entry->second.shown.sponsor != one.shown.sponsor) {
    count_if_whole(session, entry->second);  // it may have closed since the last sweep
    entry->second = one;
  }
  entry->second.parts |= one.parts;
  entry->second.updated_ms = one.updated_ms;
  if (count_if_whole(session, entry->second)) {
    incomplete_.erase(entry);
  } else if (!sweep_.pending()) {
    sweep_.every(sweep_ms, [this] { sweep(); });
  }
}

bool delivery_counter::count_if_whole(session_id session, parts_delivered& seen) {
  const auto closed = seen.match->find(seen.shown.segment);
  const bool whole = closed && std::cmp_equal(seen.parts.count(), closed->sealed.parts_size());
  if (whole) {
    sessions_.note_delivery(seen.match->info.id(), session, seen.shown);
  }
  if (closed) {
    seen.expected.reset();
  }
  return whole;
}

/// A segment that ends before its declared last part closes after all of its parts have been delivered.
void delivery_counter::sweep() {
  absl::erase_if(incomplete_, [this, now_ms = clock_.now_ms()](auto& each) {
    if (may_yet_close(*each.second.match, each.second.shown.segment)) {
      each.second.updated_ms = now_ms;
    }
    return count_if_whole(std::get<session_id>(each.first), each.second) ||
           now_ms - each.second.updated_ms >= abandoned_after_ms;
  });
  if (incomplete_.empty()) {
    sweep_.stop();
  }
}

}  // namespace touchline::edge
