#include "render/render_scheduler.h"

#include <algorithm>
#include <ctime>
#include <limits>

namespace touchline::render {
namespace {

constexpr double batch_us = 3000;
constexpr std::size_t most_in_batch = 64;
constexpr std::uint32_t batches_a_thread = 2;  // one running and one waiting, so a thread never idles
constexpr double rest_after_spare_work = 4;
// Short beside a segment, so that whoever is behind gains ground with every answer.
constexpr double most_catch_up_us = 250'000;
constexpr double least_freeze_us = 2e6;  // such a delay says nothing about how slow the work is
constexpr double estimate_rises_by = 0.2;
constexpr double estimate_sinks_by = 0.05;
// A process's first composite loads the library, and takes many times as long as the rest.
constexpr std::uint32_t batches_before_trust = 3;

double thread_cpu_us() {
  timespec now{};
  static_cast<void>(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now));
  return static_cast<double>(now.tv_sec) * 1e6 + static_cast<double>(now.tv_nsec) / 1e3;
}

}  // namespace

struct render_scheduler::batch {
  std::vector<job> jobs;  // all of one match
  urgency kind = urgency::live;
  millis queued_ms = 0;
  std::vector<shared_bytes> made;
  double cpu_us = 0;
};

render_scheduler::render_scheduler(util::scheduler& clock, offload run, std::uint32_t threads,
                                   result_handler on_result)
    : clock_(clock),
      run_(std::move(run)),
      threads_(threads),
      on_result_(std::move(on_result)),
      spare_timer_(clock),
      made_(
          util::counter("touchline_composites_total", "Composites made on this machine, plain ones apart.")),
      catch_up_refused_(
          util::counter("touchline_catch_up_refused_total",
                        "Composites of older segments given up because too many were waiting.")) {}

render_scheduler::rank render_scheduler::add(job work, urgency kind, std::int64_t worth) {
  const rank place{kind, kind == urgency::backlog ? work.deadline_ms : 0, -worth, ++arrivals_};
  queue_.emplace(place, std::move(work));
  catch_up_jobs_ += kind == urgency::catch_up ? 1 : 0;
  return place;
}

render_scheduler::job render_scheduler::take_out(std::map<rank, job>::iterator entry) {
  catch_up_jobs_ -= entry->first.kind == urgency::catch_up ? 1 : 0;
  return std::move(queue_.extract(entry).mapped());
}

bool render_scheduler::withdraw(const rank& place) {
  const auto entry = queue_.find(place);
  if (entry == queue_.end()) {
    return false;
  }
  take_out(entry);
  return true;
}

void render_scheduler::limit_catch_up() {
  constexpr rank after_catch_up{urgency::backlog, 0, std::numeric_limits<std::int64_t>::min()};
  while (catch_up_jobs_ > 1) {
    const auto last = std::prev(queue_.lower_bound(after_catch_up));
    const double each_us = cpu_us_each(last->second.key.segment.match) * stretch() / threads_;
    if (static_cast<double>(catch_up_jobs_) * each_us <= most_catch_up_us) {
      return;
    }
    catch_up_refused_.Increment();
    on_result_(take_out(last).key, nullptr);
  }
}

double render_scheduler::cpu_us_each(match_id match) const {
  const auto measured = costs_.find(match);
  return measured == costs_.end() || measured->second.batches < batches_before_trust
             ? 0
             : measured->second.cpu_us;
}

void render_scheduler::shed() {
  const auto now_ms = static_cast<double>(clock_.now_ms());
  double ahead_us = 0;
  for (auto next = queue_.begin(); next != queue_.end();) {
    const job& work = next->second;
    const double cost_us = cpu_us_each(work.key.segment.match);
    if (now_ms + (ahead_us / threads_ + cost_us) / 1000 <= static_cast<double>(work.deadline_ms)) {
      ahead_us += cost_us;
      ++next;
    } else {
      on_result_(take_out(next++).key, nullptr);
    }
  }
  if (idle()) {
    // Nothing will be measured, so let the estimates sink until a job is tried again.
    for (auto& [match, measured] : costs_) {
      measured.cpu_us *= 1 - estimate_sinks_by;
    }
  }
}

std::vector<render_scheduler::job> render_scheduler::next_jobs(urgency& kind) {
  const millis now_ms = clock_.now_ms();
  std::vector<job> jobs;
  double planned_us = 0;
  while (!queue_.empty() && planned_us < batch_us && jobs.size() < most_in_batch) {
    const auto& [place, work] = *queue_.begin();
    const match_id match = work.key.segment.match;
    if (!jobs.empty() && (place.kind != kind || match != jobs.front().key.segment.match)) {
      break;
    }
    if (place.kind == urgency::spare && (running_ > 0 || now_ms < spare_from_ms_)) {
      spare_timer_.once(std::max<millis>(spare_from_ms_ - now_ms, 1), [this] { pump(); });
      break;
    }
    kind = place.kind;
    const double cost_us = cpu_us_each(match);
    job taken = take_out(queue_.begin());
    if (now_ms + static_cast<millis>(cost_us / 1000) > taken.deadline_ms) {
      on_result_(taken.key, nullptr);
    } else {
      planned_us += cost_us == 0 ? batch_us : cost_us;
      jobs.push_back(std::move(taken));
    }
  }
  return jobs;
}

void render_scheduler::give_way(bool yielding) {
  if (std::exchange(giving_way_, yielding && threads_ == 1) && !giving_way_) {
    pump();
  }
}

void render_scheduler::pump() {
  while (!giving_way_ && running_ < threads_ * batches_a_thread) {
    auto work = std::make_shared<batch>();
    work->jobs = next_jobs(work->kind);
    if (work->jobs.empty()) {
      return;
    }
    work->queued_ms = clock_.now_ms();
    ++running_;
    run_(
        [work] {
          const double before_us = thread_cpu_us();
          for (const job& each : work->jobs) {
            work->made.push_back(share(each.composer->composite(each.key.choice)));
          }
          work->cpu_us = thread_cpu_us() - before_us;
        },
        [this, work] { finish(*work); });
  }
}

void render_scheduler::finish(const batch& done) {
  const millis now_ms = clock_.now_ms();
  const auto count = static_cast<double>(done.jobs.size());
  const auto wall_us = static_cast<double>(now_ms - std::max(done.queued_ms, last_finish_ms_)) * 1000;
  if (resting_) {
    spell_wall_us_ = spell_cpu_us_ = 0;
  }
  const bool was_frozen = wall_us > done.cpu_us + least_freeze_us;
  spell_wall_us_ += was_frozen ? done.cpu_us : wall_us * std::min(running_, threads_);
  spell_cpu_us_ += done.cpu_us;
  last_finish_ms_ = now_ms;
  --running_;
  resting_ = idle();
  busy_us_ += done.cpu_us;
  made_.Increment(count);
  cost& measured = costs_[done.jobs.front().key.segment.match];
  const double each_us = done.cpu_us / count;
  const double raised_us = measured.cpu_us + estimate_rises_by * (each_us - measured.cpu_us);
  measured.cpu_us = measured.batches++ == 0 ? each_us : std::min(each_us, raised_us);
  if (done.kind == urgency::spare) {
    spare_from_ms_ = now_ms + 1 + static_cast<millis>(done.cpu_us * rest_after_spare_work / 1000);
  }
  pump();
  for (std::size_t index = 0; index < done.jobs.size(); ++index) {
    on_result_(done.jobs[index].key, done.made[index]);
  }
}

millis render_scheduler::take_busy_ms() {
  return static_cast<millis>(std::exchange(busy_us_, 0) / threads_ / 1000);
}

}  // namespace touchline::render
