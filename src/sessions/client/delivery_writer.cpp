#include "sessions/client/delivery_writer.h"

#include <algorithm>
#include <utility>

#include "model/ad_play.h"
#include "sessions/edge_metrics.h"
#include "sessions/model/record_codec.h"
#include "sessions/model/segment_ranges.h"

namespace touchline::sessions {
namespace {

constexpr millis pressing_gather_ms = 20;
constexpr millis telling_period_ms = 5000;
/// A slow write is waited for, since sending it again would only add to the slowness.
constexpr millis write_timeout_ms = 5000;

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

void delivery_writer::add(match_id match, session_id session, impression delivered, delivery_basis basis,
                          std::function<void()> on_stored) {
  const place where{session.shard, match};
  const auto [found, is_new] = waiting_.try_emplace(where);
  unstored& batch = found->second;
  session_deliveries& own = batch.sessions[session_key::of(session)];
  insert(own.runs, delivered);
  if (basis == delivery_basis::redirected) {
    add_ranges(own.redirected, {{delivered.segment, delivered.segment}});
  }
  if (on_stored) {
    batch.on_stored.push_back(std::move(on_stored));
    ++listeners_;
    metrics().pending_deliveries.Increment();
  }
  if (is_new) {
    hold_mark(where);
  }
  batch.is_pressing |= hurried_ || (ad_play::of(delivered) && control_.is_near(session.shard));
  if (batch.is_pressing && !pressing_timer_.pending()) {
    pressing_timer_.once(pressing_gather_ms, [this] { write_waiting(true); });
  }
  schedule();
}

bool delivery_writer::hurry() {
  const bool is_awaited = listeners_ > 0;
  hurried_ = true;
  write_waiting(false);
  tell_stored({});
  return is_awaited;
}

void delivery_writer::mark(const place& where, bool unstored) {
  wire::batch batch = batch_for(where.second);
  pack_mark(*batch.mutable_records(), delivery_mark{writer_, ++marks_, unstored});
  metrics().pending_deliveries.Increment();
  send_mark({where.first, std::move(batch)});
}

void delivery_writer::send_mark(const pending_mark& pending) {
  control_.call(pending.shard, pending.batch,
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

void delivery_writer::schedule() {
  if (!wave_timer_.pending()) {
    wave_timer_.once(until_wave_ms(clock_.wall_ms()), [this] {
      for (const pending_mark& each : std::exchange(failed_marks_, {})) {
        send_mark(each);
      }
      write_waiting(false);
    });
  }
}

void delivery_writer::write_waiting(bool only_pressing) {
  for (auto each = waiting_.begin(); each != waiting_.end();) {
    if (only_pressing && !each->second.is_pressing) {
      ++each;
    } else {
      write(each->first, std::move(each->second));
      each = waiting_.erase(each);
    }
  }
}

void delivery_writer::write(const place& where, unstored due) {
  wire::batch batch = batch_for(where.second);
  batch.set_from_viewers(true);
  for (const auto& [key, own] : due.sessions) {
    pack(*batch.mutable_records(), key,
         record{.control = control_ref(
                    {.delivered = {own.runs.begin(), own.runs.end()}, .redirected = own.redirected})});
  }
  const auto conclude = [this, where, sent = std::make_shared<unstored>(std::move(due))](bool stored) {
    if (stored) {
      release_mark(where);
      tell_stored(sent->on_stored);
    } else {
      write_with_next(where, *sent);
    }
  };
  control_.call(where.first, std::move(batch),
                {.on_stored = conclude,
                 .timeout_ms = write_timeout_ms,
                 .pace = hurried_ ? wire::at_once : wire::routine});
}

/// So an outage of any length leaves a run or two for each session, and no backlog of batches.
void delivery_writer::write_with_next(const place& where, const unstored& failed) {
  const auto [next, is_new] = waiting_.try_emplace(where);
  for (const auto& [key, own] : failed.sessions) {
    session_deliveries& kept = next->second.sessions[key];
    kept.runs = united(kept.runs, own.runs);
    add_ranges(kept.redirected, own.redirected);
  }
  std::ranges::copy(failed.on_stored, std::back_inserter(next->second.on_stored));
  if (!is_new) {
    release_mark(where);  // two batches have become one
  }
  schedule();
}

/// Listeners read what beacons are due. Every edge writes in the same wave, so each tells them at a random
/// phase, or a viewer's two edges would both find its beacons unsent (beacon_turns.h).
void delivery_writer::tell_stored(const std::vector<std::function<void()>>& listeners) {
  std::ranges::copy(listeners, std::back_inserter(to_tell_));
  if (to_tell_.empty() || (telling_timer_.pending() && !hurried_)) {
    return;
  }
  telling_timer_.once(hurried_ ? 0 : telling_period_ms - ((clock_.now_ms() + writer_) % telling_period_ms),
                      [this] {
                        for (const auto& listener : std::exchange(to_tell_, {})) {
                          listener();
                          --listeners_;
                          metrics().pending_deliveries.Decrement();
                        }
                      });
}

}  // namespace touchline::sessions
