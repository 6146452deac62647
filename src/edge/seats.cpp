#include "edge/seats.h"

#include "base/bytes.h"

namespace touchline::edge {
namespace {

constexpr millis silence_ms = 30'000;
constexpr millis sweep_every_ms = 1000;

}  // namespace

seats::seats(base::scheduler& clock, ledger::sessions& sessions)
    : clock_(clock),
      sessions_(sessions),
      sweep_(clock),
      viewers_(base::gauge("touchline_viewers", "Viewers who hold a place on this machine.")) {
  sweep_.every(sweep_every_ms, [this] { free_the_silent(); });
}

seat* seats::find(const session_id& session) {
  const auto found = by_session_.find(session);
  return found == by_session_.end() ? nullptr : found->second;
}

seat& seats::take(const ticket& session, bool just_joined) {
  if (spare_.empty()) {
    spare_.push_back(&all_.emplace_back());
  }
  seat& taken = *spare_.back();
  spare_.pop_back();
  const millis now_ms = clock_.now_ms();
  taken = {.place = {.session = session, .choice = session.first_choice, .since_ms = now_ms},
           .lease = sessions_.attach(session, just_joined),
           .taken = true,
           .heard_ms = now_ms};
  base::to_text(session.session).copy(taken.session_text.data(), taken.session_text.size());
  by_session_.emplace(session.session, &taken);
  by_lease_.resize(std::max<std::size_t>(by_lease_.size(), taken.lease + 1));
  by_lease_[taken.lease] = &taken;
  ++by_nearest_site_[session.nearest_site];
  viewers_.Set(count());
  return taken;
}

void seats::give_up(seat& held) {
  if (!std::exchange(held.taken, false)) {
    return;
  }
  by_session_.erase(held.place.session.session);
  --by_nearest_site_[held.place.session.nearest_site];
  viewers_.Set(count());
  recycle_if_done(held);
}

void seats::request_ended(seat& held) {
  --held.requests;
  recycle_if_done(held);
}

void seats::recycle_if_done(seat& held) {
  if (!held.taken && held.requests == 0) {
    by_lease_[held.lease] = nullptr;
    sessions_.detach(held.lease);
    spare_.push_back(&held);
  }
}

void seats::for_each(const std::function<bool(const placement::seat&)>& visit) const {
  for (const seat& each : all_) {
    if (each.taken && !each.moving_to && !visit(each.place)) {
      return;
    }
  }
}

void seats::free_the_silent() {
  const millis since_ms = clock_.now_ms() - silence_ms;
  for (seat& each : all_) {
    if (each.taken && each.heard_ms <= since_ms) {
      give_up(each);
    }
  }
}

}  // namespace touchline::edge
