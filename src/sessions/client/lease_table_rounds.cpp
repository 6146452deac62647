// When a round leaves, what it carries, and what its answers do to the leases.
#include <algorithm>
#include <utility>

#include "sessions/client/batches.h"
#include "sessions/client/lease_table.h"
#include "sessions/edge_metrics.h"
#include "sessions/model/emptied_mark.h"
#include "sessions/model/receipt_horizon.h"
#include "sessions/model/segment_ranges.h"
#include "util/assert.h"
#include "util/log.h"

namespace touchline::sessions {
namespace {

/// Only a frozen machine holds acknowledgements this long. The match's receipts may have closed meanwhile.
constexpr millis max_ack_age_ms = 5000;

constexpr millis overdue_renewal_ms = max_renewal_age_ms + 100;
/// Overlays must go on while disks are full or slow.
constexpr millis mark_flush_wait_ms = 100;
/// A late answer still renews a lease, and a late flush still confirms.
constexpr millis round_timeout_ms = 10'000;

}  // namespace

void lease_table::tick() {
  using enum round_schedule::round_kind;
  const millis now_ms = clock_.now_ms();
  due_rounds due{.due_ms = now_ms};
  for (auto& [id, match] : matches_) {
    if (const round_schedule::round_kind kind = match.schedule.due(now_ms); kind != none) {
      due.of_matches.emplace_back(id, kind);
    }
    const bool counts_deliveries = counts_deliveries_(id);  // from a match's first ad on
    for (const auto& [shard, each] : match.groups) {
      if (counts_deliveries && !std::exchange(each->counts_deliveries, true)) {
        std::ranges::for_each(each->members, std::bind_front(&lease_table::want, this));
      }
      release_idle_mark(*each, now_ms);
      // A group that has changed between near and far, or a step of the wall clock, must not miss a renewal.
      if (now_ms - each->renewal_sent_ms > overdue_renewal_ms) {
        send_due_round(each, renewal, now_ms);
      }
    }
    std::erase_if(match.groups, [](const auto& each) {
      return each.second->members.empty() && each.second->acks.empty() && each.second->parted.empty();
    });
  }
  std::erase_if(matches_, [](const auto& each) { return each.second.groups.empty(); });
  if (!due.of_matches.empty()) {
    control_.server().post([due](loop_server& server) { server.start_rounds(due); });
  }
  wake_waiters();
  if (matches_.empty() && waiters_.empty()) {
    tick_timer_.stop();
    wave_timer_.stop();
  }
}

void lease_table::send_rounds(const due_rounds& due) {
  const millis now_ms = clock_.now_ms();
  for (const auto& [id, kind] : due.of_matches) {
    const auto match = matches_.find(id);
    if (match == matches_.end() || !match->second.schedule.take(kind, due.due_ms, now_ms)) {
      continue;
    }
    for (const auto& [shard, each] : match->second.groups) {
      if (control_.is_near(shard)) {
        send_due_round(each, kind, now_ms);
      }
    }
  }
}

void lease_table::await_wave() {
  wave_timer_.once(until_wave_ms(clock_.wall_ms()), [this] { send_wave(); });
}

void lease_table::send_wave() {
  using enum round_schedule::round_kind;
  await_wave();
  const bool renews = (clock_.wall_ms() + (wave_period_ms / 2)) / wave_period_ms % 2 == 0;
  for (const auto& [id, match] : matches_) {
    for (const auto& [shard, each] : match.groups) {
      if (!control_.is_near(shard)) {
        send_due_round(each, renews ? renewal : acks_only, clock_.now_ms());
      }
    }
  }
}

void lease_table::send_due_round(const std::shared_ptr<group>& of, round_schedule::round_kind due,
                                 millis now_ms) {
  using enum round_schedule::round_kind;
  if (now_ms - of->first_ack_ms > max_ack_age_ms) {
    of->acks.clear();
    of->posted.clear();
  }
  if ((!of->members.empty() || !of->parted.empty()) && due == renewal) {
    renew_all(of, now_ms);
  } else if (!of->acks.empty()) {
    send(take_acks(*of, now_ms));
  }
}

void lease_table::renew_soon(lease_id lease) {
  slot& held = slots_[lease];
  held.asked_until_ms = clock_.now_ms() + lease_ms;
  if (std::exchange(held.urgent, true)) {
    return;
  }
  if (held.in->urgent.empty()) {
    urgent_.push_back(held.in);
    control_.server().post(
        [shard = held.in->shard](loop_server& server) { server.start_early_round(shard); });
  }
  held.in->urgent.push_back({lease, held.generation});
}

void lease_table::send_early_rounds() {
  for (const std::shared_ptr<group>& each : std::exchange(urgent_, {})) {
    renew_urgent(*each);
  }
}

void lease_table::renew_urgent(group& of) {
  round batch = begin_round(of, clock_.now_ms());
  batch.pace = wire::soon;
  for (const lease_ref ref : std::exchange(of.urgent, {})) {
    if (slot* held = resolve(ref)) {
      held->urgent = false;
      add_record(batch, ref, held->key);
    }
  }
  send(std::move(batch));
}

void lease_table::add_record(round& batch, lease_ref ref, const session_key& key, std::span<const run> runs,
                             session_control told) {
  slot* held = resolve(ref);
  if (held) {
    held->asked_until_ms = batch.sent_ms + lease_ms;
    // An ended session draws nothing, so its URL cannot bring back a member who has been erased.
    told.viewer = held->draws.empty() && runs.empty() ? viewer_profile{} : held->untold;
  }
  const preferences known = held ? held->known : preferences{};
  if (told.empty()) {
    pack(batch.records, key, known, runs);
  } else {
    pack(batch.records, key, record{known, {runs.begin(), runs.end()}, control_ref(told)});
  }
  if (!told.viewer.empty()) {
    batch.described.push_back(ref);
  }
  batch.idle += pack_idle(held ? time_since(held->fetched_ms, batch.sent_ms) : std::nullopt);
  batch.leases.push_back(ref);
  if (held == nullptr) {
    return;
  }
  add_draws(batch, held->draws);
  const auto index = static_cast<std::uint32_t>(batch.leases.size() - 1);
  if (batch.sent_ms < held->shared_until_ms) {
    batch.drawn.add_held(index);
  }
}

void lease_table::add_draws(round& batch, draw_list& draws) {
  for (const draw& each : draws) {
    batch.drawn.add_draws(static_cast<std::uint32_t>(batch.leases.size() - 1));
    batch.drawn.add_draws(each.number);
    batch.drawn.add_draws(each.copies);
  }
  draws.clear();
}

lease_table::round lease_table::begin_round(const group& from, millis now_ms) const {
  return {.shard = from.shard,
          .match = from.match,
          .horizon = from.highest_ack ? horizon_above(*from.highest_ack, segment_ms_(from.match)) : 0,
          .sent_ms = now_ms,
          .mark = mark_of(from),
          .mark_is_new = from.holds_mark && !from.quorum_has_mark,
          .viewers = static_cast<std::uint32_t>(from.members.size())};
}

void lease_table::renew_all(const std::shared_ptr<group>& due, millis now_ms) {
  round batch = take_acks(*due, now_ms);
  if (now_ms - std::exchange(due->renewal_sent_ms, now_ms) >= max_renewal_age_ms) {
    batch.pace = wire::soon;  // there is no time to wait for a keepalive
  }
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
  for (parting_draws& each : std::exchange(due->parted, {})) {
    add_record(batch, each.of, each.key, {}, {.viewer = each.untold});
    add_draws(batch, each.draws);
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
  control_.ask_by_origin(asked->shard, std::move(request), [this, asked](const wire::answer& answer) {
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
    delivery_mark told = *batch.mark;
    told.viewers = batch.viewers;
    pack_mark(batch.records, told);
  }
  request.set_records(std::move(batch.records));
  request.set_idle(std::move(batch.idle));
  if (!batch.drawn.draws().empty() || !batch.drawn.held().empty()) {
    batch.drawn.set_segment_ms(static_cast<std::uint32_t>(segment_ms_(batch.match)));
  }
  *request.mutable_drawn() = std::move(batch.drawn);
  request.set_query(wire::record_updates);
  const auto sent = std::make_shared<round>(std::move(batch));
  call_handlers handlers{.on_answer =
                             [this, sent](const wire::answer& answer) {
                               learn(*sent, answer);
                               learn_sharing(*sent, answer);
                             },
                         .timeout_ms = lease_ms,
                         .pace = sent->pace,
                         .can_wait = sent->can_wait};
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
  if (sent->mark_is_new) {
    request.set_flush(wire::flush_now);
    await_flush(handlers);
  }
  control_.call(sent->shard, std::move(request), std::move(handlers));
}

void lease_table::await_flush(call_handlers& handlers) {
  struct progress {
    std::function<void(bool)> on_read;
    std::optional<bool> answered;
    bool may_go_on = false;

    void go_on() {
      if (answered && may_go_on && on_read) {
        std::exchange(on_read, nullptr)(*answered);
      }
    }
    void stop_waiting() {
      may_go_on = true;
      go_on();
    }
  };
  const auto state = std::make_shared<progress>(std::move(handlers.on_read));
  handlers.on_read = [this, state](bool answered) {
    state->answered = answered;
    state->go_on();
    clock_.after(mark_flush_wait_ms, [state] { state->stop_waiting(); });
  };
  handlers.on_stored = [state, also = std::move(handlers.on_stored)](bool stored) {
    state->stop_waiting();
    if (also) {
      also(stored);
    }
  };
}

void lease_table::learn(round& batch, const wire::answer& answer) {
  batch.emptied_mark = std::max(batch.emptied_mark, answer.emptied_mark());
  learn_ballots(batch, answer);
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

void lease_table::learn_ballots(const round& batch, const wire::answer& answer) {
  for (int index = 0; index < answer.ad_serials_size() && index < std::ssize(batch.leases); ++index) {
    if (slot* held = resolve(batch.leases[index])) {
      held->balloted_serial = std::max(held->balloted_serial, answer.ad_serials(index));
    }
  }
}

void lease_table::learn_sharing(const round& batch, const wire::answer& answer) {
  for (const wire::shared_session& shared : answer.shared()) {
    if (slot* held = shared.index() < batch.leases.size() ? resolve(batch.leases[shared.index()]) : nullptr) {
      if (!shared.only_suspected()) {
        held->shared_until_ms = clock_.now_ms() + (2 * lease_ms);
      }
      on_sharing_(batch.leases[shared.index()].lease,
                  {shared.edges(), shared.copies(), shared.only_suspected()});
    }
  }
}

void lease_table::extend(const round& batch) {
  for (const lease_ref ref : batch.described) {
    if (slot* held = resolve(ref)) {
      held->untold = {};
    }
  }
  for (const auto& [ref, ranges] : batch.announced) {
    if (slot* held = resolve(ref); held != nullptr && !held->ended) {
      add_ranges(held->announced, ranges);
    }
  }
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

}  // namespace touchline::sessions
