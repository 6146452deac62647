#include "edge/delivery/delivery_counter.h"

namespace touchline::edge {
namespace {

constexpr millis abandoned_after_ms = 30'000;

}  // namespace

std::function<void()> delivery_counter::callback_for(const segment_request& request, impression shown,
                                                     bool completes) {
  const session_claims& claims = request.viewer->place.session;
  if (!request.match->info.choices().pixels() || shown.segment < claims.first_receipt) {
    return nullptr;
  }
  return [this, match = claims.match, session = claims.session, shown, part = request.part, completes,
          expected = sessions_.expect_delivery(claims.match, claims.session)] {
    if (part == 0 || add_part(session, shown, part, completes)) {
      sessions_.note_delivery(match, session, shown);
    }
  };
}

bool delivery_counter::add_part(session_id session, impression shown, std::uint16_t part, bool last) {
  const auto entry = incomplete_.try_emplace({session, shown.segment, shown.sponsor}).first;
  parts_delivered& seen = entry->second;
  seen.parts.set(part);
  seen.part_count = last ? part : seen.part_count;
  seen.updated_ms = clock_.now_ms();
  if (seen.parts.count() == seen.part_count) {
    incomplete_.erase(entry);
    return true;
  }
  if (!sweep_.pending()) {
    sweep_.once(abandoned_after_ms, [this] { forget_abandoned(); });
  }
  return false;
}

void delivery_counter::forget_abandoned() {
  absl::erase_if(incomplete_, [now_ms = clock_.now_ms()](const auto& each) {
    return now_ms - each.second.updated_ms >= abandoned_after_ms;
  });
}

}  // namespace touchline::edge
