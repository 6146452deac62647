#include "sessions/client/lease_table.h"

#include <algorithm>
#include <utility>

#include "util/assert.h"

namespace touchline::sessions {
namespace {

constexpr millis tick_ms = 50;
constexpr millis refresh_timeout_ms = 400;
/// Long enough for a joiner to ask for its first segment.
constexpr millis idle_mark_ms = 5000;
/// Different segments, of one session between two rounds.
constexpr std::size_t max_draws = 64;

}  // namespace

lease_table::lease_table(const loop_context& loop, control_link& control, delivery_writer& deliveries)
    : clock_(loop.clock),
      loops_(loop.loop.count),
      control_(control),
      deliveries_(deliveries),
      counts_deliveries_(loop.counts_deliveries),
      segment_ms_(loop.segment_ms),
      tick_timer_(loop.clock),
      wave_timer_(loop.clock),
      wake_timer_(loop.clock) {}

lease_id lease_table::attach(const session_claims& session, bool just_joined) {
  const millis now_ms = clock_.now_ms();
  match_groups& match = matches_.try_emplace(session.match, round_schedule(now_ms)).first->second;
  match.schedule.add_session();
  std::shared_ptr<group>& joined = match.groups[session.session.shard];
  if (!joined) {
    joined = std::make_shared<group>(group{.shard = session.session.shard,
                                           .match = session.match,
                                           .schedule = &match.schedule,
                                           .renewed_ms = now_ms,
                                           .renewal_sent_ms = now_ms,
                                           .counts_deliveries = counts_deliveries_(session.match)});
  }
  if (free_.empty()) {
    free_.push_back(static_cast<lease_id>(slots_.size()));
    slots_.emplace_back();
  }
  const lease_id lease = free_.back();
  free_.pop_back();
  slot& taken = slots_[lease];
  taken.key = session_key::of(session.session);
  taken.known = {0, session.first_choice};
  taken.valid_until_ms =
      just_joined && (!joined->counts_deliveries || joined->quorum_has_mark) ? now_ms + lease_ms : 0;
  taken.fetched_ms.reset();
  const auto ends = relayed_ends_.find(session.session.shard);
  taken.ended = ends != relayed_ends_.end() && ends->second.contains(taken.key);
  taken.preferences_lost = false;
  taken.horizon = 0;
  taken.announced.clear();
  taken.balloted_serial = 0;
  taken.urgent = false;
  taken.shared_until_ms = 0;
  taken.described = false;
  taken.untold = {};
  taken.asked_until_ms = taken.valid_until_ms;
  taken.in = joined;
  taken.place = static_cast<std::uint32_t>(joined->members.size());
  joined->members.push_back(lease);
  if (just_joined || !joined->lacks_mark()) {  // one who is being moved here may have left already
    want(lease);
  }
  if (!tick_timer_.pending()) {
    tick_timer_.every(tick_ms, [this] { tick(); });
    await_wave();
  }
  return lease;
}

void lease_table::detach(lease_id lease) {
  slot& freed = slots_[lease];
  std::vector<lease_id>& members = freed.in->members;
  TOUCHLINE_ASSERT(members[freed.place] == lease);
  members[freed.place] = members.back();
  slots_[members.back()].place = freed.place;
  members.pop_back();
  if (!freed.draws.empty()) {
    freed.in->parted.push_back({freed.key, {lease, freed.generation}, freed.draws, freed.untold});
    freed.draws.clear();
  }
  freed.in->schedule->remove_session();
  freed.in.reset();
  freed.confirmed.clear();
  unleased_acks_.erase(lease);
  ++freed.generation;
  free_.push_back(lease);
}

void lease_table::note_fetch(lease_id lease) {
  slots_[lease].fetched_ms = clock_.now_ms();
  if (slots_[lease].in->counts_deliveries) {
    want(lease);
  }
}

void lease_table::note_draw(lease_id lease, segment_number number, std::uint32_t copies) {
  draw_list& draws = slots_[lease].draws;
  if (auto* const known = std::ranges::find(draws, number, &draw::number); known != draws.end()) {
    known->copies += copies;
  } else if (draws.size() < max_draws) {
    draws.push_back({number, copies});
  }
}

void lease_table::note_waiting(lease_id lease) {
  slots_[lease].in->wanted_ms = clock_.now_ms();
  std::optional<millis>& fetched_ms = slots_[lease].fetched_ms;
  fetched_ms = std::max(fetched_ms, std::optional(clock_.now_ms() - segment_period_ms));
}

std::optional<last_fetch> lease_table::last_fetch_of(match_id match, shard_id shard,
                                                     const session_key& key) const {
  const std::vector<lease_id> leases = leases_of(match, shard, key);
  const auto newest =
      std::ranges::max_element(leases, {}, [this](lease_id lease) { return slots_[lease].fetched_ms; });
  const auto idle_ms =
      newest == leases.end() ? std::nullopt : time_since(slots_[*newest].fetched_ms, clock_.now_ms());
  return idle_ms ? std::optional(last_fetch{*idle_ms, hung_up_(*newest)}) : std::nullopt;
}

void lease_table::refresh(lease_id lease, std::function<void(bool)> done) {
  const millis now_ms = clock_.now_ms();
  const bool valid = leased(lease, now_ms).has_value();
  want(lease);
  waiters_.push_back({{lease, slots_[lease].generation}, now_ms + refresh_timeout_ms, std::move(done)});
  if ((valid || ended(lease) || preferences_lost(lease)) && !wake_timer_.pending()) {
    wake_timer_.once(0, [this] { wake_waiters(); });
  }
}

void lease_table::adopt(const session_claims& session, const preferences& chosen) {
  for (const lease_id lease :
       leases_of(session.match, session.session.shard, session_key::of(session.session))) {
    if (!ended(lease) && outranks(chosen, slots_[lease].known)) {
      slots_[lease].known = chosen;
      on_change_(lease);
    }
  }
}

/// There can be two, since a released lease can outlast the taking of a new one.
std::vector<lease_id> lease_table::leases_of(match_id match, shard_id shard, const session_key& key) const {
  std::vector<lease_id> found;
  if (const auto served = matches_.find(match);
      served != matches_.end() && served->second.groups.contains(shard)) {
    std::ranges::copy_if(served->second.groups.at(shard)->members, std::back_inserter(found),
                         [&](lease_id lease) { return slots_[lease].key == key; });
  }
  return found;
}

lease_table::slot* lease_table::resolve(lease_ref ref) {
  return slots_[ref.lease].generation == ref.generation ? &slots_[ref.lease] : nullptr;
}

void lease_table::want(lease_id lease) {
  group& in = *slots_[lease].in;
  in.wanted_ms = clock_.now_ms();
  if (in.lacks_mark()) {
    in.holds_mark = true;
    deliveries_.hold_mark({in.shard, in.match});
    for (const lease_id member : in.members) {
      slots_[member].asked_until_ms = 0;  // the rounds that are on their way lack the mark
    }
  }
  if (in.wanted_ms >= slots_[lease].asked_until_ms) {
    renew_soon(lease);
  }
}

void lease_table::release_idle_mark(group& of, millis now_ms) {
  const delivery_writer::place where{of.shard, of.match};
  if (of.holds_mark && (of.members.empty() ||
                        (now_ms - of.wanted_ms >= idle_mark_ms && deliveries_.holds_on_mark(where) == 1))) {
    for (const lease_id member : of.members) {
      slots_[member].valid_until_ms = 0;
    }
    of.holds_mark = of.quorum_has_mark = false;
    deliveries_.release_mark(where);
  }
}

std::optional<delivery_mark> lease_table::mark_of(const group& of) const {
  return of.holds_mark ? std::optional(deliveries_.mark_of({of.shard, of.match})) : std::nullopt;
}

void lease_table::wake_waiters() {
  for (waiter& each : std::exchange(waiters_, {})) {
    const millis now_ms = clock_.now_ms();
    const bool valid = resolve(each.of) != nullptr && leased(each.of.lease, now_ms).has_value();
    if (valid || now_ms >= each.until_ms || !resolve(each.of) || ended(each.of.lease) ||
        preferences_lost(each.of.lease)) {
      each.done(valid);
    } else {
      waiters_.push_back(std::move(each));
    }
  }
}

}  // namespace touchline::sessions
