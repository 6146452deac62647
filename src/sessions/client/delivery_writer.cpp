#include "sessions/client/delivery_writer.h"

#include <algorithm>
#include <utility>

#include "sessions/edge_metrics.h"
#include "sessions/model/record_codec.h"

namespace touchline::sessions {
namespace {

constexpr millis usual_period_ms = 5000;
constexpr millis hurried_period_ms = 20;

wire::batch batch_for(match_id match) {
  wire::batch batch;
  batch.set_match(match);
  batch.set_flush(wire::flush_soon);
  return batch;
}

}  // namespace

std::shared_ptr<void> delivery_writer::expect(match_id match, session_id session) {
  const place where{session.shard, match};
  hold_mark(where);
  return {this, [self = std::weak_ptr(self_), where](void* /*writer*/) {
            if (const auto alive = self.lock()) {
              (*alive)->release_mark(where);
            }
          }};
}

void delivery_writer::add(match_id match, session_id session, impression delivered,
                          std::function<void()> on_stored) {
  const place where{session.shard, match};
  const auto [period, is_new] = this_period_.try_emplace(where);
  insert(period->second.runs[session_key::of(session)], delivered);
  if (on_stored) {
    period->second.on_stored.push_back(std::move(on_stored));
  }
  if (is_new) {
    hold_mark(where);
  }
  schedule();
}

bool delivery_writer::hurry() {
  hurried_ = true;
  end_period_at(clock_.now_ms());
  const auto is_awaited = [](const auto& each) { return !each.second.on_stored.empty(); };
  return std::ranges::any_of(this_period_, is_awaited) || std::ranges::any_of(last_period_, is_awaited);
}

millis delivery_writer::period_ms() const {
  return hurried_ ? hurried_period_ms : usual_period_ms;
}

void delivery_writer::mark(const place& where, bool unstored) {
  wire::batch batch = batch_for(where.second);
  pack_mark(*batch.mutable_records(), delivery_mark{writer_, ++marks_, unstored});
  metrics().pending_deliveries.Increment();
  send_mark({where.first, std::move(batch)});
}

void delivery_writer::send_mark(const pending_mark& pending) {
  quorum_.call(pending.shard, pending.batch,
               {.on_stored =
                    [this, pending](bool stored) {
                      if (stored) {
                        metrics().pending_deliveries.Decrement();
                      } else {
                        failed_marks_.push_back(pending);
                        schedule();
                      }
                    },
                .pace = wire::routine});
}

void delivery_writer::hold_mark(const place& where) {
  metrics().pending_deliveries.Increment();
  if (held_mark& held = marked_[where]; ++held.holds == 1) {
    mark(where, true);
    held.serial = marks_;
  }
}

void delivery_writer::release_mark(const place& where) {
  if (--marked_.at(where).holds == 0) {
    marked_.erase(where);
    mark(where, false);
  }
  metrics().pending_deliveries.Decrement();
}

/// Every edge's first delivery is of the same segment, so each has a random phase. Otherwise they would all
/// write at once, and a viewer's two edges would both find its beacons unsent (beacon_turns.h).
void delivery_writer::schedule() {
  if (!timer_.pending()) {
    end_period_at(clock_.now_ms() + period_ms() - (writer_ % period_ms()));
  }
}

/// A period that ends late does not put off the next, which would keep deliveries in memory for longer.
void delivery_writer::end_period_at(millis at_ms) {
  timer_.once(std::max<millis>(at_ms - clock_.now_ms(), 0), [this, at_ms] {
    end_period_at(at_ms + period_ms());
    write_due();
  });
}

void delivery_writer::write_due() {
  for (const pending_mark& each : std::exchange(failed_marks_, {})) {
    send_mark(each);
  }
  for (auto& [where, due] : std::exchange(last_period_, std::exchange(this_period_, {}))) {
    write(where, std::move(due));
  }
  if (last_period_.empty() && failed_marks_.empty()) {
    timer_.stop();
  }
}

void delivery_writer::write(const place& where, unstored due) {
  wire::batch batch = batch_for(where.second);
  batch.set_from_viewers(true);
  for (const auto& [key, runs] : due.runs) {
    pack(*batch.mutable_records(), key,
         record{.control = control_ref({.delivered = {runs.begin(), runs.end()}})});
  }
  quorum_.call(where.first, std::move(batch),
               {.on_stored =
                    [this, where, sent = std::move(due)](bool stored) {
                      if (stored) {
                        release_mark(where);
                        for (const auto& done : sent.on_stored) {
                          done();
                        }
                      } else {
                        write_with_next(where, sent);
                      }
                    },
                .can_wait = true});
}

/// So an outage of any length leaves a run or two for each session, and no backlog of batches.
void delivery_writer::write_with_next(const place& where, const unstored& failed) {
  const auto [next, is_new] = last_period_.try_emplace(where);
  for (const auto& [key, runs] : failed.runs) {
    run_list& kept = next->second.runs[key];
    kept = united(kept, runs);
  }
  std::ranges::copy(failed.on_stored, std::back_inserter(next->second.on_stored));
  if (!is_new) {
    release_mark(where);  // two periods have become one
  }
  schedule();
}

}  // namespace touchline::sessions
