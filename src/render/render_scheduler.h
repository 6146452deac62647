// Spends the compositing threads: by urgency, then earliest deadline, then most viewers. What cannot finish
// in time is refused at once. The queue lives on the loop, and threads get a few milliseconds of work at a
// time, so a new segment never waits behind old ones.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <vector>

#include "render/compositor.h"
#include "render/deadline.h"
#include "util/metrics.h"
#include "util/scheduler.h"

namespace touchline::render {

/// Runs `work` on another thread, then `done` on the loop with the processor time that it took.
using executor = std::function<void(std::function<void()> work, std::function<void(double cpu_ms)> done)>;

class render_scheduler {
 public:
  struct job {
    object_key key;
    std::shared_ptr<const prepared_source> source;
    bool spliced = false;  // see compositor::splices()
  };
  /// A job's place in the queue. The lowest goes first.
  struct rank {
    urgency kind = urgency::live;
    millis deadline_ms = 0;
    std::int64_t minus_weight = 0;
    std::uint64_t serial = 0;
    auto operator<=>(const rank&) const = default;
  };
  /// The chain is empty for a job that was refused or that failed.
  using result_handler = std::function<void(const object_key&, buffer_chain)>;

  /// `cores` is what the threads and the loop have between them. `on_batch` follows the last result of each
  /// batch.
  render_scheduler(
      util::scheduler& clock, executor run, std::uint32_t threads, double cores, result_handler on_result,
      std::function<void()> on_batch = [] {});

  /// Nothing starts, and nothing is refused, before dispatch().
  rank submit(job work, deadline due, std::uint32_t viewers);
  /// False if the job has started, in which case its result still comes.
  bool cancel(const rank& place) { return queue_.erase(place) > 0; }
  /// The same, for a job whose viewers have stopped waiting. It counts as refused.
  bool abandon(const rank& place);
  void dispatch();

  [[nodiscard]] bool idle() const { return queue_.empty() && running_.empty(); }
  /// More results that are at least so urgent are about to come.
  [[nodiscard]] bool has_work(urgency least) const;
  /// The processor time that those will take, divided by the threads.
  [[nodiscard]] double work_left_ms(urgency least) const;
  /// The queued jobs of live segments, the most urgent first.
  void for_each_live(absl::FunctionRef<void(const object_key&)> visit) const;
  /// Processor time in the current or the last burst, divided by the threads.
  [[nodiscard]] double burst_cpu_ms() const { return cpu_ms_ / threads_; }
  /// Processor time for one object of that source's track. It errs low, and is 0 until it has been measured.
  [[nodiscard]] double cost_ms(const source_key& source) const;
  /// Elapsed time over processor time in the current or the last burst: 1 on cores of its own.
  [[nodiscard]] double slowdown() const;
  /// Processor time since the start, divided by the threads.
  [[nodiscard]] double busy_ms() const { return busy_ms_; }
  /// The same in elapsed time, with the time that the live jobs which were given up would have taken.
  [[nodiscard]] double needed_ms() const { return needed_ms_; }

 private:
  struct batch;
  struct cost_samples {
    std::deque<double> cpu_ms;
    millis measured_ms = 0;
  };
  using track_key = std::tuple<match_id, std::uint16_t, bool>;  // boxes alone cost less

  void refuse_what_cannot_finish();
  void refuse(const rank& place, const object_key& key);
  /// A write serves a viewer far sooner than a composite does, so it goes first where they take turns.
  /// Not so with bands, which are few and serve many composites.
  [[nodiscard]] bool yields_to_writes() const {
    const bool draws_bands =
        !queue_.empty() && queue_.begin()->first.kind == urgency::live && queue_.begin()->second.spliced;
    return (threads_ == 1 && !has_spare_core_ && !draws_bands) || too_many_threads();
  }
  /// Together they get under half a core, as under a quota. Each would only take a share from the loop.
  [[nodiscard]] bool too_many_threads() const {
    return threads_ > 1 && (one_at_a_time_ || slowdown() > 2 * threads_);
  }
  [[nodiscard]] bool has_room_for_batch() const;
  void start_batches();
  std::shared_ptr<batch> next_batch();
  void finish(const std::shared_ptr<batch>& done, double cpu_ms);
  void measure(const batch& done, double cpu_ms);

  util::scheduler& clock_;
  executor run_;
  std::uint32_t threads_;
  bool has_spare_core_;
  bool one_at_a_time_ = false;  // for this burst, going by the last
  result_handler on_result_;
  std::function<void()> on_batch_;
  absl::btree_map<rank, job> queue_;
  std::uint64_t serial_ = 0;
  std::vector<std::shared_ptr<batch>> running_;
  util::timer start_timer_;
  millis spare_from_ms_ = 0;

  absl::flat_hash_map<track_key, cost_samples> costs_;
  /// How many segments in a row each variant has been refused for. Each adds to its weight.
  absl::flat_hash_map<std::pair<match_id, combination>, std::uint32_t> refusals_;
  // The current or last burst, on the clock that leaves out stalls.
  double elapsed_ms_ = 0;
  double cpu_ms_ = 0;
  millis counted_until_ms_ = 0;
  double busy_ms_ = 0;
  double needed_ms_ = 0;

  prometheus::Counter& rendered_ =
      util::counter("touchline_composites_total", "Composites made on this machine, plain ones apart.");
  prometheus::Counter& parts_rendered_ =
      util::counter("touchline_part_composites_total", "Composites of single parts made on this machine.");
  prometheus::Counter& failed_ =
      util::counter("touchline_composites_failed_total", "Composites that the compositor could not make.");
  prometheus::Counter& old_refused_ =
      util::counter("touchline_catch_up_refused_total",
                    "Composites of older segments given up because too many were waiting.");
};

}  // namespace touchline::render
