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

/// Of one session in one break, from all the replicas that have answered.
struct break_so_far {
  run_list received;
  segment_ranges reported;

  /// Adds each event's play, up to the event, to `reported`. A whole break then takes one range.
  std::vector<impression> take_events() {
    std::vector<impression> due;
    for (std::size_t index = 0; index < received.size(); ++index) {
      if (!ad_play::of(received[index].start())) {
        continue;  // the edge that gave an earlier release's receipt sent its beacons
      }
      for (const run& event : counted(std::span(received).first(index + 1), index)) {
        if (!covers(reported, {&event, 1})) {
          due.push_back(event.start());
          add_ranges(reported, {{received[index].first, event.last}});
        }
      }
    }
    return due;
  }
};

}  // namespace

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
    wire::batch taken;
    taken.set_match(from.match);
    taken.set_flush(wire::flush_soon);
    for (const asker& each : askers) {
      break_so_far& known = (*found)[session_key::of(each.session)];
      const std::vector<impression> due = answered ? known.take_events() : std::vector<impression>();
      if (!due.empty()) {
        pack(*taken.mutable_records(), session_key::of(each.session),
             record{.control = control_ref({.reported = known.reported})});
      }
      each.done(due);
    }
    if (!taken.records().empty()) {
      quorum_.call(from.shard, std::move(taken), {.on_stored = [](bool /*stored*/) {}, .can_wait = true});
    }
  };
  quorum_.call(
      from.shard, std::move(batch),
      {.on_answer = learn, .on_read = hand_out, .timeout_ms = beacon_read_timeout_ms, .can_wait = true});
}

}  // namespace touchline::sessions
