#include "sessions/client/delivery_writer.h"

#include <algorithm>
#include <utility>

#include "sessions/edge_metrics.h"
#include "sessions/model/delivery_mark.h"
#include "util/log.h"

namespace touchline::sessions {
namespace {

constexpr millis period_ms = 5000;
constexpr int max_attempts = 12;

}  // namespace

std::shared_ptr<void> delivery_writer::expect(match_id match, session_id session) {
  const place where{session.shard, match};
  keep_marked(where);
  return {this, [self = std::weak_ptr(self_), where](void* /*writer*/) {
            if (const auto alive = self.lock()) {
              (*alive)->release_mark(where);
            }
          }};
}

void delivery_writer::add(match_id match, session_id session, impression delivered) {
  const place where{session.shard, match};
  const auto [period, is_new] = this_period_.try_emplace(where);
  insert(period->second[session_key::of(session)], delivered);
  if (is_new) {
    keep_marked(where);
  }
  schedule();
}

void delivery_writer::mark(const place& where, bool unstored) {
  pending_batch pending{.shard = where.first};
  pending.batch.set_match(where.second);
  pending.batch.set_flush(wire::flush_soon);
  pack_delivery_mark(*pending.batch.mutable_records(), writer_, ++marks_, unstored);
  metrics().pending_deliveries.Increment();
  send(std::move(pending));
}

void delivery_writer::keep_marked(const place& where) {
  metrics().pending_deliveries.Increment();
  if (++unstored_[where] == 1) {
    mark(where, true);
  }
}

void delivery_writer::release_mark(const place& where) {
  if (--unstored_.at(where) == 0) {
    unstored_.erase(where);
    mark(where, false);
  }
  metrics().pending_deliveries.Decrement();
}

void delivery_writer::schedule() {
  if (!timer_.pending()) {
    end_period_at(clock_.now_ms() + period_ms);
  }
}

/// A period that ends late does not put off the next, which would keep deliveries in memory for longer.
void delivery_writer::end_period_at(millis at_ms) {
  timer_.once(std::max<millis>(at_ms - clock_.now_ms(), 0), [this, at_ms] {
    end_period_at(at_ms + period_ms);
    write_due();
  });
}

void delivery_writer::write_due() {
  for (pending_batch& each : std::exchange(failed_, {})) {
    send(std::move(each));
  }
  for (const auto& [where, sessions] : std::exchange(last_period_, std::exchange(this_period_, {}))) {
    pending_batch pending{.shard = where.first, .has_deliveries = true};
    pending.batch.set_match(where.second);
    pending.batch.set_from_viewers(true);
    pending.batch.set_flush(wire::flush_soon);
    for (const auto& [key, runs] : sessions) {
      pack(*pending.batch.mutable_records(), key,
           record{.control = control_ref({.delivered = {runs.begin(), runs.end()}})});
    }
    send(std::move(pending));
  }
  if (last_period_.empty()) {
    timer_.stop();
  }
}

void delivery_writer::send(pending_batch pending) {
  ++pending.attempts;
  quorum_.call(pending.shard, pending.batch, {.on_stored = [this, pending](bool stored) {
                 if (stored && pending.has_deliveries) {
                   release_mark({pending.shard, pending.batch.match()});
                 } else if (!stored && (!pending.has_deliveries || pending.attempts < max_attempts)) {
                   failed_.push_back(pending);
                   schedule();
                 } else {
                   metrics().pending_deliveries.Decrement();
                   if (!stored) {
                     log::warn("deliveries may not be counted, as no majority of replicas stored them",
                               {{"shard", pending.shard}});
                   }
                 }
               }});
}

}  // namespace touchline::sessions
