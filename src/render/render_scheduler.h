// Spends the compositing threads on the jobs that serve most viewers, and gives up those that cannot be on
// time. The queue lives on the loop. Threads get a few milliseconds of work at a time, so a new segment never
// waits behind old ones, and results come back in batches that are cheap to send.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "model/types.h"
#include "render/source_cache.h"
#include "util/metrics.h"

namespace touchline::render {

/// Runs `job` on another thread, then `done` on the loop.
using offload = std::function<void(std::function<void()> job, std::function<void()> done)>;

enum class urgency : std::uint8_t {
  live,      // the newest segment, if it came alone
  catch_up,  // an older one, of which only a little work is ever queued
  backlog,   // one of several that came together, oldest first, as its viewers will ask for them
  spare,     // for a session that has had more than its share: at most a fifth of one thread
};

class render_scheduler {
 public:
  struct job {
    composite_key key;
    source_cache::composer_ptr composer;
    millis deadline_ms = 0;
  };
  /// The lowest goes first.
  struct rank {
    urgency kind = urgency::live;
    millis due_ms = 0;  // within a backlog
    std::int64_t minus_worth = 0;
    std::uint64_t arrival = 0;
    auto operator<=>(const rank&) const = default;
  };
  /// The bytes are null for a job that was given up.
  using result_handler = std::function<void(const composite_key&, const shared_bytes&)>;

  render_scheduler(util::scheduler& clock, offload run, std::uint32_t threads, result_handler on_result);

  /// Queues the job. Nothing starts before pump().
  rank add(job work, urgency kind, std::int64_t worth);
  /// Takes a job back. False if it has started.
  bool withdraw(const rank& place);
  /// Gives up at once what would miss its deadline even with the threads to itself.
  void shed();
  /// Gives up the least watched jobs for older segments, beyond the few that can be done promptly. Viewers
  /// who are behind share few composites, so without this they could stay behind for as long as they watch.
  void limit_catch_up();
  void pump();
  /// While true, a lone thread starts no more work, leaving its core to the loop. Several carry on.
  void give_way(bool yielding);

  [[nodiscard]] bool idle() const { return queue_.empty() && running_ == 0; }
  /// Clock time over processor time in the current or the last spell of work: 1 on a core of its own.
  [[nodiscard]] double stretch() const {
    return spell_cpu_us_ == 0 ? 1 : std::max(1.0, spell_wall_us_ / spell_cpu_us_);
  }
  /// Processor time since the last call, divided by the threads.
  millis take_busy_ms();

 private:
  struct batch;
  struct cost {
    double cpu_us = 0;  // leans low: it decides what is given up
    std::uint32_t batches = 0;
  };

  [[nodiscard]] double cpu_us_each(match_id match) const;
  job take_out(std::map<rank, job>::iterator entry);
  std::vector<job> next_jobs(urgency& kind);
  void finish(const batch& done);

  util::scheduler& clock_;
  offload run_;
  std::uint32_t threads_;
  result_handler on_result_;
  std::map<rank, job> queue_;
  std::size_t catch_up_jobs_ = 0;  // in the queue
  std::uint64_t arrivals_ = 0;
  std::uint32_t running_ = 0;
  absl::flat_hash_map<match_id, cost> costs_;
  double spell_wall_us_ = 0;
  double spell_cpu_us_ = 0;
  bool resting_ = true;
  bool giving_way_ = false;
  double busy_us_ = 0;
  millis last_finish_ms_ = 0;
  millis spare_from_ms_ = 0;
  util::timer spare_timer_;
  prometheus::Counter& made_;
  prometheus::Counter& catch_up_refused_;
};

}  // namespace touchline::render
