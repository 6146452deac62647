// Lets a launcher without an event loop stop its nodes in good order when it is told to end.
#pragma once

#include <csignal>
#include <ctime>

#include "util/types.h"

namespace touchline::ctl {

/// Holds back SIGINT and SIGTERM for the rest of the process's life. Make it before any thread starts.
class stop_request {
 public:
  stop_request() {
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  /// True if one of them comes, or has come, within the time.
  [[nodiscard]] bool wait(millis timeout_ms) const {
    const timespec timeout{timeout_ms / 1000, timeout_ms % 1000 * 1000000};
    return sigtimedwait(&signals_, nullptr, &timeout) > 0;
  }

 private:
  sigset_t signals_{};
};

}  // namespace touchline::ctl
