#include "render/render_scheduler.h"

#include <algorithm>

#include "model/tunables.h"
#include "util/log.h"

namespace touchline::render {
namespace {

/// Of a thread, for sessions over their quota, which is two new composites a segment.
constexpr double spare_share = 0.2;

/// A combination refused this often in a row counts double, so that the same viewers do not always get plain.
constexpr std::uint32_t refusals_to_double = 16;

constexpr std::size_t max_batch_jobs = 64;
constexpr std::size_t batches_a_thread = 2;  // one running and one waiting, so that a thread never idles
// The least of these is believed: a process's first composite loads a library, and any one can be
// interrupted.
constexpr std::size_t cost_sample_count = 3;
constexpr std::size_t max_refusals_remembered = 100'000;

}  // namespace

struct render_scheduler::batch {
  std::vector<job> jobs;  // of one track
  urgency kind = urgency::live;
  double planned_ms = 0;
  std::vector<buffer_chain> results;
};

render_scheduler::render_scheduler(util::scheduler& clock, executor run, std::uint32_t threads, double cores,
                                   result_handler on_result, std::function<void()> on_batch)
    : clock_(clock),
      run_(std::move(run)),
      threads_(threads),
      has_spare_core_(cores > threads),
      on_result_(std::move(on_result)),
      on_batch_(std::move(on_batch)),
      start_timer_(clock, util::priority::compositing) {}

render_scheduler::rank render_scheduler::submit(job work, deadline due, std::uint32_t viewers) {
  const auto refused = refusals_.find({work.key.source.match, work.key.variant});
  const std::int64_t weight =
      viewers * (refusals_to_double + (refused == refusals_.end() ? 0 : refused->second));
  const rank place{viewers == 0 ? urgency::spare : due.kind, due.at_ms, -weight, ++serial_};
  queue_.emplace(place, std::move(work));
  return place;
}

void render_scheduler::dispatch() {
  refuse_what_cannot_finish();
  if (running_.empty() || !yields_to_writes()) {
    start_batches();
  }
}

bool render_scheduler::has_work(urgency least) const {
  return (!queue_.empty() && queue_.begin()->first.kind <= least) ||
         std::ranges::any_of(running_, [least](const auto& each) { return each->kind <= least; });
}

double render_scheduler::work_left_ms(urgency least) const {
  double left_ms = 0;
  for (const std::shared_ptr<batch>& each : running_) {
    left_ms += each->kind <= least ? each->planned_ms : 0;
  }
  for (auto next = queue_.begin(); next != queue_.end() && next->first.kind <= least; ++next) {
    left_ms += cost_ms(next->second.key.source);
  }
  return left_ms / threads_;
}

void render_scheduler::for_each_live(absl::FunctionRef<void(const object_key&)> visit) const {
  for (auto next = queue_.begin(); next != queue_.end() && next->first.kind == urgency::live; ++next) {
    visit(next->second.key);
  }
}

double render_scheduler::cost_ms(const source_key& source) const {
  const auto found = costs_.find({source.match, source.track, source.boxes_only});
  // An estimate expires, or one that refuses every job could never be corrected.
  const bool known = found != costs_.end() && found->second.cpu_ms.size() == cost_sample_count &&
                     clock_.now_ms() - found->second.measured_ms < tune::estimate_life_ms();
  return known ? std::ranges::min(found->second.cpu_ms) : 0;
}

double render_scheduler::slowdown() const {
  const millis uncounted_ms = clock_.running_ms() - counted_until_ms_;
  if (running_.empty() && uncounted_ms >= tune::estimate_life_ms()) {
    return 1;
  }
  // A batch that has not come back is evidence too. A short burst is little evidence either way.
  const double overdue_ms =
      running_.empty() ? 0 : std::max(0.0, static_cast<double>(uncounted_ms) - running_.front()->planned_ms);
  const auto prior_ms = static_cast<double>(tune::slowdown_prior_ms());
  return std::max(1.0, (elapsed_ms_ + overdue_ms + prior_ms) / (cpu_ms_ + prior_ms));
}

void render_scheduler::refuse_what_cannot_finish() {
  const auto now_ms = static_cast<double>(clock_.now_ms());
  const double old_limit_ms = static_cast<double>(tune::old_work_ms()) * threads_ / slowdown();
  double ahead_ms = 0;
  double old_ms = 0;
  std::vector<std::pair<rank, object_key>> refused;
  for (const auto& [place, work] : queue_) {
    const double cost = cost_ms(work.key.source);
    const bool old = place.kind == urgency::old;
    const bool in_time = now_ms + (ahead_ms / threads_) + cost <= static_cast<double>(place.deadline_ms);
    if (in_time && (!old || old_ms <= old_limit_ms)) {
      ahead_ms += cost;
      old_ms += old ? cost : 0;
    } else {
      refused.emplace_back(place, work.key);
    }
  }
  for (const auto& [place, key] : refused) {
    refuse(place, key);
  }
}

bool render_scheduler::abandon(const rank& place) {
  const auto queued = queue_.find(place);
  if (queued == queue_.end()) {
    return false;
  }
  if (place.kind <= urgency::ordered) {
    if (refusals_.size() >= max_refusals_remembered) {
      refusals_.clear();
    }
    needed_ms_ += cost_ms(queued->second.key.source) * slowdown() / threads_;
    ++refusals_[{queued->second.key.source.match, queued->second.key.variant}];
  }
  queue_.erase(queued);
  return true;
}

void render_scheduler::refuse(const rank& place, const object_key& key) {
  abandon(place);
  old_refused_.Increment(place.kind == urgency::old ? 1 : 0);
  on_result_(key, {});
}

bool render_scheduler::has_room_for_batch() const {
  if (too_many_threads()) {
    return running_.empty();
  }
  if (running_.size() < threads_ * batches_a_thread) {
    return true;
  }
  // What has been handed out can no longer be cancelled or stolen, so at least as much stays queued.
  return has_spare_core_ && running_.size() < threads_ * tune::batches_ahead() && !queue_.empty() &&
         queue_.begin()->first.kind <= urgency::ordered &&
         queue_.size() > running_.size() * running_.back()->jobs.size();
}

void render_scheduler::start_batches() {
  while (has_room_for_batch()) {
    const std::shared_ptr<batch> work = next_batch();
    if (work->jobs.empty()) {
      return;
    }
    if (running_.empty()) {
      if (clock_.running_ms() - counted_until_ms_ > on_time_ms) {
        one_at_a_time_ = slowdown() > 2 * (too_many_threads() ? 1 : threads_);
        elapsed_ms_ = cpu_ms_ = 0;  // a new burst
      }
      counted_until_ms_ = clock_.running_ms();
    }
    running_.push_back(work);
    run_(
        [work] {
          for (const job& each : work->jobs) {
            try {
              work->results.push_back(each.source->render(each.key.variant));
            } catch (const std::exception& failure) {
              log::error("a composite failed, so its viewers get plain", {{"cause", failure.what()}});
              work->results.emplace_back();
            }
          }
        },
        [this, work](double cpu_ms) { finish(work, cpu_ms); });
  }
}

std::shared_ptr<render_scheduler::batch> render_scheduler::next_batch() {
  const millis now_ms = clock_.now_ms();
  auto next = std::make_shared<batch>();
  while (!queue_.empty() && next->planned_ms < tune::batch_ms() && next->jobs.size() < max_batch_jobs) {
    const auto [place, work] = *queue_.begin();
    if (!next->jobs.empty() && (place.kind != next->kind || work.source != next->jobs.front().source)) {
      break;
    }
    if (place.kind == urgency::spare && (!running_.empty() || now_ms < spare_from_ms_)) {
      start_timer_.once(std::max<millis>(spare_from_ms_ - now_ms, 1), [this] { start_batches(); });
      break;
    }
    const double cost = cost_ms(work.key.source);
    if (now_ms + static_cast<millis>(cost) > place.deadline_ms) {
      refuse(place, work.key);
      continue;
    }
    queue_.erase(queue_.begin());
    next->kind = place.kind;
    next->planned_ms += cost == 0 ? tune::batch_ms() : cost;
    next->jobs.push_back(work);
  }
  return next;
}

void render_scheduler::finish(const std::shared_ptr<batch>& done, double cpu_ms) {
  measure(*done, cpu_ms);
  std::erase(running_, done);
  if (done->kind == urgency::spare) {
    spare_from_ms_ = clock_.now_ms() + 1 + static_cast<millis>(cpu_ms / spare_share - cpu_ms);
  }
  if (!yields_to_writes()) {
    start_batches();
  }
  for (std::size_t index = 0; index < done->jobs.size(); ++index) {
    const object_key& key = done->jobs[index].key;
    prometheus::Counter& made = key.source.part == 0 ? rendered_ : parts_rendered_;
    (done->results[index].empty() ? failed_ : made).Increment();
    refusals_.erase({key.source.match, key.variant});
    on_result_(key, std::move(done->results[index]));
  }
  on_batch_();
  start_timer_.once(0, [this] { start_batches(); });
}

void render_scheduler::measure(const batch& done, double cpu_ms) {
  const millis running_ms = clock_.running_ms();
  const auto threads_at_work = static_cast<double>(std::min<std::size_t>(running_.size(), threads_));
  const double elapsed_ms =
      static_cast<double>(running_ms - std::exchange(counted_until_ms_, running_ms)) * threads_at_work;
  elapsed_ms_ += elapsed_ms;
  needed_ms_ += elapsed_ms / threads_;
  cpu_ms_ += cpu_ms;
  busy_ms_ += cpu_ms / threads_;

  const millis now_ms = clock_.now_ms();
  absl::erase_if(costs_, [now_ms](const auto& each) {
    return now_ms - each.second.measured_ms >= tune::estimate_life_ms();
  });
  const source_key& source = done.jobs.front().key.source;
  cost_samples& samples = costs_[{source.match, source.track, source.boxes_only}];
  samples.measured_ms = now_ms;
  samples.cpu_ms.push_back(cpu_ms / static_cast<double>(done.jobs.size()));
  if (samples.cpu_ms.size() > cost_sample_count) {
    samples.cpu_ms.pop_front();
  }
}

}  // namespace touchline::render
