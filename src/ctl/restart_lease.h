// Lets one `restart` run at a time, on whichever machines they are started.
//
// The holder writes its name at the origins again and again. Another takes the lease only after it has seen
// no such write for a while, by its own clock.
#pragma once

#include <chrono>
#include <functional>
#include <mutex>
#include <thread>

#include "ctl/cluster_file.h"
#include "util/json.h"

namespace touchline::ctl {

class restart_lease {
 public:
  struct options {
    /// No other command that still runs may have this name. One that has died hands over at once.
    std::string holder;
    std::chrono::milliseconds lapses_after{30'000};
    std::function<void(const std::string& line)> report = [](const std::string&) {};
  };

  /// Throws if another holds it.
  restart_lease(const cluster_file& cluster, options chosen);
  restart_lease(const restart_lease&) = delete;
  restart_lease& operator=(const restart_lease&) = delete;
  ~restart_lease();

  /// Call it just before a node is drained or stopped. Throws if another has taken the lease since this one
  /// did.
  void confirm();

 private:
  void acquire();
  void renew_until(const std::stop_token& stop);
  /// False if the lease is another's.
  bool write(const std::string& holder);

  cluster_file origins_;
  options options_;
  std::mutex lock_;
  bool acquired_ = false;
  std::int64_t version_ = 0;  // that of this one's last write, or before any, the one to replace
  std::jthread renewer_;
};

}  // namespace touchline::ctl
