#include "placement/old_places.h"

#include <algorithm>
#include <utility>

namespace touchline::placement {
namespace {

constexpr millis release_every_ms = segment_period_ms / 2;
constexpr std::size_t max_arrivals_remembered = 100'000;
/// A place goes by itself after half of this, but requests that lay unread at a frozen machine renew it.
constexpr millis old_place_memory_ms = 60'000;

}  // namespace

void write_session(const session_id& session, wire::session& out) {
  out.set_shard(session.shard);
  out.set_join_epoch(session.join_epoch);
  out.set_random(session.random);
}

session_id read_session(const wire::session& message) {
  return {message.shard(), message.join_epoch(), message.random()};
}

old_places::old_places(util::scheduler& clock, const cluster::map_view& map, viewer_host& machine,
                       const failover_policy& failover, courier& post)
    : clock_(clock),
      map_(map),
      machine_(machine),
      failover_(failover),
      post_(post),
      frozen_ms_(clock.now_ms() - clock.running_ms()),
      ticker_(clock) {
  ticker_.every(release_every_ms, [this] {
    announce_arrivals();
    release_at_returned_machines();
    release_again();
    has_just_thawed();
  });
}

void old_places::arrived(const session_id& session, std::optional<node_id> from) {
  if (arrivals_.size() < max_arrivals_remembered) {
    arrivals_.push_back({session, clock_.now_ms(), from});
  }
}

void old_places::passed_on(const session_id& session) {
  std::erase_if(arrivals_, [&session](const arrival& each) { return each.session == session; });
}

void old_places::tell_left(const session_id& session) {
  for (const node_id replica : route_of(map_, session, map_.self())) {
    if (replica != map_.self()) {
      write_session(session, *post_.parcel_for(replica).add_left());
    }
  }
}

void old_places::receive(const wire::parcel& parcel) {
  const bool thawed = has_just_thawed();
  for (const wire::session& each : parcel.released()) {
    machine_.release(read_session(each), [this, thawed, session = read_session(each)](released outcome) {
      if (outcome == released::kept && thawed && kept_.size() < max_arrivals_remembered) {
        kept_.push_back({session, clock_.now_ms()});
      }
    });
  }
  for (const wire::session& each : parcel.left()) {
    machine_.vacate(read_session(each));
  }
}

void old_places::announce_arrivals() {
  while (!arrivals_.empty() && clock_.now_ms() - arrivals_.front().at_ms >= settle_after_ms) {
    const arrival first = arrivals_.front();
    arrivals_.pop_front();
    machine_.release(first.session, [this, first](released outcome) {
      // If it has gone on, its old slot may be its only one, and must not go to a joiner.
      if (outcome != released::freed) {
        announce(first);
      }
    });
  }
}

void old_places::announce(const arrival& settled) {
  std::vector<node_id> holders = route_of(map_, settled.session, map_.self());
  if (settled.from && std::ranges::find(holders, *settled.from) == holders.end()) {
    holders.push_back(*settled.from);
  }
  std::erase(holders, map_.self());
  for (const node_id holder : holders) {
    release_at(holder, settled.session);
  }
}

void old_places::release_at(node_id holder, const session_id& session) {
  if (failover_.works(holder)) {
    write_session(session, *post_.parcel_for(holder).add_released());
    return;
  }
  unreleased& held = unreleased_[holder];
  held.out_of_service_ms = clock_.now_ms();
  if (held.places.size() < max_arrivals_remembered) {
    held.places.push_back({session, clock_.now_ms()});
  }
}

void old_places::release_at_returned_machines() {
  const millis now_ms = clock_.now_ms();
  for (auto& [machine, held] : unreleased_) {
    while (!held.places.empty() && now_ms - held.places.front().at_ms > old_place_memory_ms) {
      held.places.pop_front();
    }
    if (!failover_.works(machine)) {
      held.out_of_service_ms = now_ms;
    } else if (now_ms - held.out_of_service_ms >= settle_after_ms) {
      for (const arrival& each : std::exchange(held.places, {})) {
        release_at(machine, each.session);
      }
    }
  }
  std::erase_if(unreleased_, [](const auto& each) { return each.second.places.empty(); });
}

/// A machine that thaws reads the release together with the requests that the viewer gave up on, and so
/// seems to have just heard from it.
bool old_places::has_just_thawed() {
  const millis now_ms = clock_.now_ms();
  const millis before_ms = std::exchange(frozen_ms_, now_ms - clock_.running_ms());
  if (frozen_ms_ - before_ms >= release_every_ms) {
    thawing_until_ms_ = now_ms + settle_after_ms;
  }
  return now_ms < thawing_until_ms_;
}

void old_places::release_again() {
  for (; !kept_.empty() && clock_.now_ms() - kept_.front().at_ms >= settle_after_ms; kept_.pop_front()) {
    machine_.release(kept_.front().session, nullptr);
  }
}

}  // namespace touchline::placement
