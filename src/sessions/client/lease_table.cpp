#include "sessions/client/lease_table.h"

#include <algorithm>
#include <utility>

#include "sessions/client/batches.h"
#include "sessions/edge_metrics.h"
#include "sessions/model/emptied_mark.h"
#include "sessions/model/receipt_horizon.h"
#include "util/assert.h"
#include "util/log.h"

namespace touchline::sessions {
namespace {

/// Only a frozen machine holds acknowledgements this long. The match's receipts may have closed meanwhile.
constexpr millis max_ack_age_ms = 5000;

constexpr millis tick_ms = 50;
constexpr millis gather_urgent_ms = 2;
constexpr millis max_posted_wait_ms = 400;
/// A late answer still renews a lease, and a late flush still confirms.
constexpr millis round_timeout_ms = 10'000;
constexpr millis refresh_timeout_ms = 400;
/// Long enough for a joiner to ask for its first segment.
constexpr millis idle_mark_ms = 5000;

/// For each session. Beyond these, acknowledgements and confirmations are dropped, and the player repeats its
/// receipt.
constexpr std::size_t max_queued_runs = 256;
constexpr std::size_t max_confirmed = 512;

std::optional<millis> time_since(std::optional<millis> then_ms, millis now_ms) {
  return then_ms ? std::optional(now_ms - *then_ms) : std::nullopt;
}

/// A second receipt for a queued number always has room, since the number will be confirmed.
void insert_if_room(run_list& runs, const impression& seen) {
  const run one = run::of(seen);
  if (runs.size() < max_queued_runs || runs_without({&one, 1}, runs).empty()) {
    insert(runs, seen);
  }
}

}  // namespace

lease_table::lease_table(util::scheduler& clock, quorum_client& quorum, origin_relay& relay,
                         delivery_writer& deliveries, std::function<bool(match_id)> counts_deliveries,
                         std::function<millis(match_id)> segment_ms)
    : clock_(clock),
      quorum_(quorum),
      relay_(relay),
      deliveries_(deliveries),
      counts_deliveries_(std::move(counts_deliveries)),
      segment_ms_(std::move(segment_ms)),
      tick_timer_(clock),
      urgent_timer_(clock),
      wake_timer_(clock) {}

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
  taken.asked_until_ms = taken.valid_until_ms;
  taken.in = joined;
  taken.place = static_cast<std::uint32_t>(joined->members.size());
  joined->members.push_back(lease);
  if (just_joined || !joined->lacks_mark()) {  // one who is being moved here may have left already
    want(lease);
  }
  if (!tick_timer_.pending()) {
    tick_timer_.every(tick_ms, [this] { tick(); });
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

void lease_table::acknowledge(lease_id lease, impression seen) {
  if (leased(lease, clock_.now_ms())) {
    queue_ack(lease, seen);
    return;
  }
  insert_if_room(unleased_acks_[lease], seen);
  if (slots_[lease].in->lacks_mark()) {
    want(lease);
  }
}

void lease_table::queue_unleased_acks(lease_id lease) {
  if (const auto waiting = unleased_acks_.extract(lease)) {
    for (const run& each : waiting.mapped()) {
      for (std::uint64_t segment = each.first; segment <= each.last; ++segment) {
        queue_ack(lease, {static_cast<segment_number>(segment), each.sponsor, each.version});
      }
    }
  }
}

void lease_table::queue_ack(lease_id lease, impression seen) {
  slot& held = slots_[lease];
  std::vector<queued_acks>& acks = held.in->acks;
  if (acks.empty()) {
    held.in->first_ack_ms = clock_.now_ms();
  }
  if (const lease_ref ref{lease, held.generation}; held.ack_place >= acks.size() ||
                                                   acks[held.ack_place].of != ref ||
                                                   held.in->posted.contains(held.ack_place)) {
    held.ack_place = static_cast<std::uint32_t>(acks.size());
    acks.emplace_back(held.key, ref);
    held.in->schedule->count_ack();
  }
  insert_if_room(acks[held.ack_place].runs, seen);
  acks[held.ack_place].beyond_horizon |= seen.segment >= held.horizon;
  held.in->highest_ack = std::max(held.in->highest_ack.value_or(0), seen.segment);
}

void lease_table::take_confirmed(lease_id lease, std::vector<segment_number>& out) {
  auto& confirmed = slots_[lease].confirmed;
  out.insert(out.end(), confirmed.begin(), confirmed.end());
  confirmed.clear();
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

bool lease_table::post(match_id match, shard_id shard, const session_key& key, const run_list& runs,
                       std::function<void(bool)> done) {
  const millis now_ms = clock_.now_ms();
  for (const lease_id lease : leases_of(match, shard, key)) {
    if (!leased(lease, now_ms)) {
      continue;
    }
    const segment_number last = runs.empty() ? 0 : runs.back().last;
    group& waiting = *slots_[lease].in;
    waiting.first_ack_ms = waiting.acks.empty() ? now_ms : waiting.first_ack_ms;
    waiting.posted[waiting.acks.size()] = std::move(done);
    waiting.acks.emplace_back(key, lease_ref{lease, slots_[lease].generation}, runs,
                              last >= slots_[lease].horizon);
    waiting.highest_ack = std::max(waiting.highest_ack.value_or(0), last);
    waiting.schedule->send_acks_by(now_ms + posted_wait_ms());
    return true;
  }
  return false;
}

millis lease_table::posted_wait_ms() const {
  return std::min(std::ssize(slots_) - std::ssize(free_), max_posted_wait_ms);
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

void lease_table::tick() {
  const millis now_ms = clock_.now_ms();
  for (auto& [id, match] : matches_) {
    const round_schedule::round_kind due = match.schedule.next_round(now_ms);
    for (const auto& [shard, each] : match.groups) {
      release_idle_mark(*each, now_ms);
      send_due_round(each, due, now_ms);
    }
    std::erase_if(match.groups,
                  [](const auto& each) { return each.second->members.empty() && each.second->acks.empty(); });
  }
  std::erase_if(matches_, [](const auto& each) { return each.second.groups.empty(); });
  wake_waiters();
  if (matches_.empty() && waiters_.empty()) {
    tick_timer_.stop();
  }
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

void lease_table::send_due_round(const std::shared_ptr<group>& of, round_schedule::round_kind due,
                                 millis now_ms) {
  using enum round_schedule::round_kind;
  if (now_ms - of->first_ack_ms > max_ack_age_ms) {
    of->acks.clear();
    of->posted.clear();
  }
  if (!of->members.empty() && due == renewal) {
    renew_all(of, now_ms);
  } else if (!of->acks.empty() && due != none) {
    send(take_acks(*of, now_ms));
  }
}

void lease_table::renew_soon(lease_id lease) {
  slot& held = slots_[lease];
  held.asked_until_ms = clock_.now_ms() + lease_ms;
  if (held.in->urgent.empty()) {
    urgent_groups_.push_back(held.in);
  }
  held.in->urgent.push_back({lease, held.generation});
  if (!urgent_timer_.pending()) {
    urgent_timer_.once(gather_urgent_ms, [this] { renew_urgent(); });
  }
}

void lease_table::renew_urgent() {
  for (const std::shared_ptr<group>& each : std::exchange(urgent_groups_, {})) {
    round batch = begin_round(*each, clock_.now_ms());
    for (const lease_ref ref : std::exchange(each->urgent, {})) {
      if (const slot* held = resolve(ref)) {
        add_record(batch, ref, held->key);
      }
    }
    send(std::move(batch));
  }
}

void lease_table::add_record(round& batch, lease_ref ref, const session_key& key, std::span<const run> runs) {
  slot* held = resolve(ref);
  if (held) {
    held->asked_until_ms = batch.sent_ms + lease_ms;
  }
  pack(batch.records, key, held ? held->known : preferences{}, runs);
  batch.idle += pack_idle(held ? time_since(held->fetched_ms, batch.sent_ms) : std::nullopt);
  batch.leases.push_back(ref);
}

lease_table::round lease_table::begin_round(const group& from, millis now_ms) const {
  return {.shard = from.shard,
          .match = from.match,
          .horizon = from.highest_ack ? horizon_above(*from.highest_ack, segment_ms_(from.match)) : 0,
          .sent_ms = now_ms,
          .mark = mark_of(from)};
}

lease_table::round lease_table::take_acks(group& from, millis now_ms) {
  round batch = begin_round(from, now_ms);
  batch.posted = std::exchange(from.posted, {});
  batch.leases.reserve(from.acks.size());
  batch.acks.reserve(from.acks.size());
  for (queued_acks& queued : from.acks) {
    const std::size_t index = batch.acks.size();
    if (queued.beyond_horizon) {
      add_record(batch, queued.of, queued.key);
      batch.acks.emplace_back();
      batch.deferred.emplace(index, std::move(queued));
      batch.deferred_posted.insert(batch.posted.extract(index));
    } else {
      add_record(batch, queued.of, queued.key, queued.runs);
      batch.acks.push_back(std::move(queued.runs));
    }
  }
  if (batch.deferred.size() == batch.acks.size()) {
    batch.acks.clear();  // nothing to flush
  }
  from.acks.clear();
  return batch;
}

void lease_table::send_deferred(round& read) {
  round batch{.shard = read.shard, .match = read.match, .horizon = read.horizon, .sent_ms = clock_.now_ms()};
  for (auto& [index, queued] : std::exchange(read.deferred, {})) {
    if (auto posted = read.deferred_posted.extract(index)) {
      batch.posted[batch.acks.size()] = std::move(posted.mapped());
    }
    add_record(batch, queued.of, queued.key, queued.runs);
    batch.acks.push_back(std::move(queued.runs));
  }
  if (!batch.acks.empty()) {
    send(std::move(batch));
  }
}

void lease_table::renew_all(const std::shared_ptr<group>& due, millis now_ms) {
  round batch = take_acks(*due, now_ms);
  std::vector<bool> covered(due->members.size());
  for (const lease_ref ref : batch.leases) {
    if (const slot* held = resolve(ref)) {
      covered[held->place] = true;
    }
  }
  for (std::size_t place = 0; place < covered.size(); ++place) {
    if (!covered[place]) {
      const lease_id lease = due->members[place];
      add_record(batch, {lease, slots_[lease].generation}, slots_[lease].key);
    }
  }
  if (now_ms - due->renewed_ms >= lease_ms) {
    metrics().lapsed_rounds.Increment();
    log::warn("leases have lapsed", {{"shard", due->shard}, {"viewers", due->members.size()}});
    ask_for_ends(*due, now_ms);
  }
  send(std::move(batch), [due, now_ms] { due->renewed_ms = std::max(due->renewed_ms, now_ms); });
}

void lease_table::ask_for_ends(const group& lapsed, millis now_ms) {
  const auto asked = std::make_shared<round>(begin_round(lapsed, now_ms));
  for (const lease_id lease : lapsed.members) {
    add_record(*asked, {lease, slots_[lease].generation}, slots_[lease].key);
  }
  wire::batch request;
  request.set_match(asked->match);
  request.set_records(std::move(asked->records));
  request.set_idle(std::move(asked->idle));
  request.set_query(wire::record_updates);
  relay_.ask(asked->shard, std::move(request), [this, asked](const wire::answer& answer) {
    for (const wire::record_update& update : answer.updates()) {
      const slot* held =
          update.index() < asked->leases.size() ? resolve(asked->leases[update.index()]) : nullptr;
      if (held && update.session_ended()) {
        relayed_ends_[asked->shard].insert(held->key);
      }
    }
    learn(*asked, answer);
  });
}

void lease_table::send(round batch, std::function<void()> on_renewed) {
  // Answers name records by their place in the batch, so a slip here would confirm another viewer's receipt.
  TOUCHLINE_ASSERT(batch.acks.size() <= batch.leases.size() && batch.idle.size() == batch.leases.size());
  wire::batch request;
  request.set_match(batch.match);
  if (batch.horizon != 0) {
    pack_mark(batch.records, receipt_horizon{batch.horizon});
  }
  if (batch.mark) {
    pack_mark(batch.records, *batch.mark);
  }
  request.set_records(std::move(batch.records));
  request.set_idle(std::move(batch.idle));
  request.set_query(wire::record_updates);
  const auto sent = std::make_shared<round>(std::move(batch));
  call_handlers handlers{.on_answer = [this, sent](const wire::answer& answer) { learn(*sent, answer); },
                         .timeout_ms = lease_ms};
  handlers.on_read = [this, sent, on_renewed = std::move(on_renewed)](bool answered) {
    if (answered && on_renewed) {
      on_renewed();
    }
    if (answered) {
      relayed_ends_.erase(sent->shard);
      extend(*sent);
      send_deferred(*sent);
    }
  };
  if (!sent->acks.empty()) {
    request.set_from_viewers(true);
    request.set_flush(wire::flush_soon);
    handlers.on_stored = [this, sent](bool stored) {
      if (stored) {
        confirm(*sent);
      }
      for (const auto& [index, done] : sent->posted) {
        done(stored);
      }
    };
    handlers.timeout_ms = round_timeout_ms;
  }
  quorum_.call(sent->shard, std::move(request), std::move(handlers));
}

void lease_table::learn(round& batch, const wire::answer& answer) {
  batch.emptied_mark = std::max(batch.emptied_mark, answer.emptied_mark());
  for (const wire::record_update& update : answer.updates()) {
    const std::size_t index = update.index();
    if (update.session_ended() && batch.deferred.erase(index) > 0) {
      if (const auto posted = batch.deferred_posted.extract(index)) {
        posted.mapped()(false);
      }
    }
    if (update.has_refused_from() && index < batch.acks.size()) {
      batch.acks[index] = runs_before(batch.acks[index], update.refused_from());
      if (const auto posted = batch.posted.find(index); posted != batch.posted.end()) {
        std::exchange(posted->second, [](bool /*confirmed*/) {})(false);
      }
    }
    slot* held = index < batch.leases.size() ? resolve(batch.leases[index]) : nullptr;
    if (!held || held->ended) {
      continue;
    }
    const bool newer = outranks(preferences_in(update), held->known);
    if (newer) {
      held->known = preferences_in(update);
    }
    if (update.session_ended()) {
      held->ended = true;
      held->valid_until_ms = 0;
    }
    if (newer || held->ended) {
      on_change_(batch.leases[index].lease);
    }
  }
}

void lease_table::extend(const round& batch) {
  for (const lease_ref ref : batch.leases) {
    slot* held = resolve(ref);
    if (!held || held->ended) {
      continue;
    }
    held->preferences_lost = held->known.version < first_sure_version(held->key, batch.emptied_mark);
    if (!held->preferences_lost && !held->in->lacks_mark() && batch.mark == mark_of(*held->in)) {
      held->in->quorum_has_mark = batch.mark.has_value();
      held->horizon = std::max(held->horizon, batch.horizon);
      held->valid_until_ms = std::max(held->valid_until_ms, batch.sent_ms + lease_ms);
      if (!unleased_acks_.empty() && leased(ref.lease, clock_.now_ms())) {
        queue_unleased_acks(ref.lease);
      }
    }
  }
  if (!waiters_.empty() && !wake_timer_.pending()) {
    wake_timer_.once(0, [this] { wake_waiters(); });
  }
}

void lease_table::confirm(const round& batch) {
  for (std::size_t index = 0; index < batch.acks.size(); ++index) {
    if (slot* held = resolve(batch.leases[index]); held && !batch.posted.contains(index)) {
      for (const run& stored : batch.acks[index]) {
        confirm_run(*held, stored);
      }
    }
  }
}

void lease_table::confirm_run(slot& held, const run& stored) {
  for (std::uint64_t each = stored.first; each <= stored.last && held.confirmed.size() < max_confirmed;
       ++each) {
    if (const auto segment = static_cast<segment_number>(each); !holds(held.confirmed, segment)) {
      held.confirmed.push_back(segment);
    }
  }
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
