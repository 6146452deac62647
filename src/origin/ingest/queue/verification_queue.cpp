#include "origin/ingest/queue/verification_queue.h"

#include <algorithm>

namespace touchline::origin {
namespace {

/// As many as there can be requests for video waiting at an origin.
constexpr std::size_t max_verdicts = 1024;
/// An encoder's backlog after a stall is worked off sooner. The warning lasts as long again.
constexpr millis behind_after_ms = 10'000;

}  // namespace

void verification_queue::verify(const std::string& key, millis allowed_ms,
                                std::function<publish_result()> job, callback done) {
  if (const auto known = verdicts_.find(key); known != verdicts_.end()) {
    clock_.after(0, std::bind_front(std::move(done), known->second));
    return;
  }
  const auto [running, is_new] = running_.try_emplace(key, running_job{clock_.now_ms(), allowed_ms});
  running->second.waiters.push_back(std::move(done));
  if (is_new) {
    compute(workers_, std::move(job), std::bind_front(&verification_queue::finish, this, key));
  }
}

void verification_queue::finish(const std::string& key, const publish_result& verdict) {
  const running_job job = std::move(running_.extract(key).mapped());
  late_ = extended(late_, job);
  if (verdict.status != 503) {
    verdicts_.emplace(key, verdict);
    oldest_first_.push_back(key);
  }
  if (oldest_first_.size() > max_verdicts) {
    verdicts_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  for (const callback& done : job.waiters) {
    done(verdict);
  }
}

std::optional<verification_queue::stretch> verification_queue::extended(std::optional<stretch> late,
                                                                        const running_job& job) const {
  if (clock_.now_ms() - job.asked_ms <= job.allowed_ms) {
    return late;
  }
  // While the warning lasts, any late job renews it. A few that are in time do not work off the backlog.
  const bool has_warned = late && late->ended_ms - late->began_ms >= behind_after_ms;
  const bool follows =
      late && job.asked_ms <= late->ended_ms + (has_warned ? behind_after_ms : job.allowed_ms);
  return stretch{follows ? std::min(late->began_ms, job.asked_ms) : job.asked_ms, clock_.now_ms()};
}

bool verification_queue::is_behind() const {
  const auto is_long_and_recent = [this](const std::optional<stretch>& late) {
    return late && late->ended_ms - late->began_ms >= behind_after_ms &&
           clock_.now_ms() - late->ended_ms < behind_after_ms;
  };
  return is_long_and_recent(late_) || std::ranges::any_of(running_, [&](const auto& entry) {
           return is_long_and_recent(extended(late_, entry.second));
         });
}

}  // namespace touchline::origin
