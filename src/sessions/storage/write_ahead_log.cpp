#include "sessions/storage/write_ahead_log.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "sessions/edge_metrics.h"
#include "sessions/model/quorum.h"
#include "util/log.h"

namespace touchline::sessions {
namespace {

/// The rounds of all of a replica's peers arrive within about this long of each other.
constexpr millis linger_ms = 60;
/// Two flushes may start in this time. A preference change needs two in a row: for its version, and for
/// itself. On a busy replica, joins and changes wait a little and share them. While they come one at a time,
/// waiting would gather nobody, so they do not.
constexpr millis pair_spacing_ms = 160;
/// The flush during which two overlapped, and a whole pair after it.
constexpr int flushes_spaced_after_overlap = 3;
constexpr millis retry_ms = 500;
constexpr std::size_t max_log_backlog_bytes = 32 << 20;
constexpr std::size_t max_waiters = 100'000;

}  // namespace

write_ahead_log::write_ahead_log(util::scheduler& clock, store::disk& disk, std::function<void()> on_damage)
    : clock_(clock), disk_(disk), on_damage_(std::move(on_damage)), timer_(clock) {
  disk_.on_damage_in_copy([this](const store::outcome& result) { check(result); });
}

void write_ahead_log::log(std::string key, std::string value) {
  if (next_.log_bytes > max_log_backlog_bytes) {
    open_gap();
  }
  next_.log_bytes += value.size();
  next_.in_order.push_back({store::edit::action::put, std::move(key), std::move(value)});
  schedule();
}

void write_ahead_log::edit(store::edit change) {
  next_.edit_bytes += change.value.size();
  next_.in_order.push_back(change);
  next_.edits.push_back(std::move(change));
  schedule();
}

void write_ahead_log::when_flushed(bool urgent, std::function<void()> done) {
  if (has_gap()) {
    return;
  }
  if (idle()) {
    done();
    return;
  }
  group_commit& last = next_.in_order.empty() ? current_ : next_;
  if (last.waiters.size() < max_waiters) {
    last.waiters.push_back(std::move(done));
    if (urgent && (current_.urgent || next_.urgent)) {
      spaced_flushes_ = flushes_spaced_after_overlap;
    }
    last.urgent |= urgent;
    schedule();
  }
}

void write_ahead_log::open_gap() {
  ++gaps_;
  metrics().disk_behind.Set(1);
  next_.in_order = next_.edits;
  next_.log_bytes = 0;
  next_.waiters.clear();
  current_.waiters.clear();
}

void write_ahead_log::close_gaps(std::uint64_t through) {
  if (has_gap() && through == gaps_) {
    closed_gaps_ = through;
    metrics().disk_behind.Set(0);
    log::info("the session store's disk works again");
  }
}

bool write_ahead_log::check(const store::outcome& result) {
  if (result.state == store::health::failed) {
    metrics().disk_failed.Increment();
    log::error("the session store's disk fails, so this replica confirms nothing", {{"cause", result.cause}});
  } else if (result.state == store::health::damaged) {
    metrics().disk_damaged.Increment();
    log::error("the session store's file is corrupt, and is refilled from other replicas",
               {{"cause", result.cause}});
    on_damage_();
  }
  return result.state == store::health::good;
}

void write_ahead_log::schedule() {
  if (writing_ || idle()) {
    return;
  }
  const millis now_ms = clock_.now_ms();
  const bool comes_alone = next_.urgent && spaced_flushes_ == 0 && !has_gap();
  const millis due_ms =
      comes_alone ? now_ms : std::max(not_before_ms_, now_ms + (next_.urgent ? 0 : linger_ms));
  if (!timer_.pending() || due_ms < due_ms_) {
    due_ms_ = due_ms;
    timer_.once(due_ms - now_ms, [this] { commit(); });
  }
}

void write_ahead_log::commit() {
  current_ = std::exchange(next_, {});
  writing_ = true;
  started_ms_ = clock_.now_ms();
  disk_.commit(std::move(current_.in_order), [this](const store::outcome& result) { committed(result); });
}

void write_ahead_log::committed(const store::outcome& result) {
  const millis taken_ms = clock_.now_ms() - started_ms_;
  metrics().flush_time.Observe(static_cast<double>(taken_ms) / 1000);
  if (taken_ms >= flush_window_ms) {
    metrics().disk_slow.Increment();
    log::warn("the session store's flush took over a second", {{"taken_ms", taken_ms}});
  }
  group_commit done = std::exchange(current_, {});
  writing_ = false;
  spaced_flushes_ = std::max(spaced_flushes_ - 1, 0);
  not_before_ms_ = std::exchange(previous_started_ms_, started_ms_) + pair_spacing_ms;
  if (result.state != store::health::good) {
    not_before_ms_ = clock_.now_ms() + retry_ms;
    next_.edits.insert(next_.edits.begin(), std::make_move_iterator(done.edits.begin()),
                       std::make_move_iterator(done.edits.end()));
    next_.edit_bytes += done.edit_bytes;
    done.waiters.clear();
    open_gap();
    check(result);
  }
  for (const auto& waiter : done.waiters) {
    waiter();
  }
  schedule();
}

}  // namespace touchline::sessions
