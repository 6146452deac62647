// Has video verified for all of an origin's requests, once for each distinct piece.
//
// A publisher repeats a request that is slow to be answered. If each repeat did the work again, an origin
// that is short of processor would make itself shorter, and never finish. So a verdict outlives the request
// that asked for it, and repeats wait for the one job.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "origin/ingest/queue/publish_result.h"
#include "origin/offload.h"
#include "util/scheduler.h"

namespace touchline::origin {

class verification_queue {
 public:
  using callback = std::function<void(publish_result)>;

  verification_queue(util::scheduler& clock, offload workers) : clock_(clock), workers_(std::move(workers)) {}

  /// `key` names all that the verdict depends on, and `allowed_ms` is how long the video lasts. `done` runs
  /// later, on the loop. A verdict of 503 is not remembered.
  void verify(const std::string& key, millis allowed_ms, std::function<publish_result()> job, callback done);
  /// Verifying has taken longer than the video lasts, without a break, for some time and until lately.
  [[nodiscard]] bool is_behind() const;

 private:
  struct running_job {
    millis asked_ms = 0;
    millis allowed_ms = 0;
    std::vector<callback> waiters;
  };
  struct stretch {
    millis began_ms = 0;
    millis ended_ms = 0;
  };

  void finish(const std::string& key, const publish_result& verdict);
  /// `late` with that job's time so far, if the job is late.
  [[nodiscard]] std::optional<stretch> extended(std::optional<stretch> late, const running_job& job) const;

  util::scheduler& clock_;
  offload workers_;
  std::map<std::string, running_job> running_;
  std::map<std::string, publish_result> verdicts_;
  std::deque<std::string> oldest_first_;  // the keys of those
  std::optional<stretch> late_;           // the newest in which some job was late throughout
};

}  // namespace touchline::origin
