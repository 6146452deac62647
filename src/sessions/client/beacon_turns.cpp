#include "sessions/client/beacon_turns.h"

#include <absl/container/flat_hash_map.h>

#include "model/ad_play.h"
#include "sessions/model/counting.h"
#include "sessions/model/record_codec.h"
#include "sessions/model/segment_ranges.h"

namespace touchline::sessions {
namespace {

/// Nobody waits for beacons, and there may be no later delivery to ask again.
constexpr millis beacon_read_timeout_ms = 5000;
/// Time for a routine request to pass the gateways.
constexpr millis claim_votes_within_ms = 1000;

}  // namespace

/// Of one session in one break, from all the replicas that have answered.
struct beacon_turns::break_so_far {
  run_list received;
  segment_ranges reported;

  /// An event's claim reaches back to the event before, so a whole break takes one range. It must not hold
  /// that event, whose own claim may still be on its way.
  std::vector<due_event> take_events() {
    std::vector<due_event> due;
    for (std::size_t index = 0; index < received.size(); ++index) {
      if (!ad_play::of(received[index].start())) {
        continue;  // the edge that gave an earlier release's receipt sent its beacons
      }
      segment_number from = received[index].first;
      for (const run& event : counted(std::span(received).first(index + 1), index)) {
        if (!covers(reported, {&event, 1})) {
          due.push_back({event.start(), {from, event.last}});
          add_ranges(reported, {due.back().claimed});
        }
        from = event.last + 1;
      }
    }
    return due;
  }
};

void beacon_turns::take(match_id match, session_id session, segment_range of_break, ad_events_callback done) {
  gathered_[{session.shard, match, of_break.first, of_break.last}].push_back({session, std::move(done)});
  if (!send_timer_.pending()) {
    send_timer_.once(0, [this] {
      for (auto& [from, askers] : std::exchange(gathered_, {})) {
        read(from, std::move(askers));
      }
    });
  }
}

void beacon_turns::read(const destination& from, std::vector<asker> askers) {
  const auto found = std::make_shared<absl::flat_hash_map<session_key, break_so_far>>();
  wire::batch batch;
  batch.set_match(from.match);
  batch.set_query(wire::break_records);
  write_ranges({{from.first, from.last}}, *batch.mutable_of_break());
  for (const asker& each : askers) {
    if (found->try_emplace(session_key::of(each.session)).second) {
      pack(*batch.mutable_records(), session_key::of(each.session), record{});
    }
  }
  const auto learn = [found](const wire::answer& answer) {
    for (record_reader reader(answer.records()); reader.next();) {
      break_so_far& known = (*found)[reader.key()];
      known.received = united(known.received, reader.value().runs);
      add_ranges(known.reported, reader.value().control->reported);
    }
  };
  const auto hand_out = [this, from, found, askers = std::move(askers)](bool answered) {
    std::vector<claimant> claimants;
    for (const asker& each : askers) {
      std::vector<due_event> due =
          answered ? (*found)[session_key::of(each.session)].take_events() : std::vector<due_event>();
      if (due.empty()) {
        each.done({});
      } else {
        claimants.push_back({each, std::move(due)});
      }
    }
    if (!claimants.empty()) {
      claim(from, std::move(claimants));
    }
  };
  control_.call(
      from.shard, std::move(batch),
      {.on_answer = learn, .on_read = hand_out, .timeout_ms = beacon_read_timeout_ms, .can_wait = true});
}

/// It is not sent again, since a replica would take the second copy for a rival's.
void beacon_turns::claim(const destination& from, std::vector<claimant> claimants) {
  wire::batch batch;
  batch.set_match(from.match);
  batch.set_query(wire::beacon_claim);
  for (const claimant& each : claimants) {
    session_control written;
    for (const due_event& due : each.due) {
      add_ranges(written.reported, {due.claimed});
    }
    pack(*batch.mutable_records(), session_key::of(each.of.session), record{.control = control_ref(written)});
  }
  const auto open = std::make_shared<std::vector<claimant>>(std::move(claimants));
  const auto count_votes = [open](const wire::answer& answer) {
    absl::flat_hash_map<session_key, control_ref> before;
    for (record_reader reader(answer.records()); reader.next();) {
      before[reader.key()] = reader.value().control;
    }
    for (claimant& each : *open) {
      for (due_event& due : each.due) {
        const run event = run::of(due.event);
        due.rival_votes += covers(before[session_key::of(each.of.session)]->reported, {&event, 1}) ? 1 : 0;
      }
    }
  };
  const auto hand_out = [open, members = control_.member_count(from.shard)](bool /*all_answered*/) {
    for (const claimant& each : *open) {
      std::vector<impression> won;
      for (const due_event& due : each.due) {
        if (2 * due.rival_votes <= members) {
          won.push_back(due.event);
        }
      }
      each.of.done(won);
    }
  };
  control_.call(from.shard, std::move(batch),
                {.on_answer = count_votes,
                 .on_all_answered = hand_out,
                 .all_answer_ms = claim_votes_within_ms,
                 .can_wait = true});
}

}  // namespace touchline::sessions
