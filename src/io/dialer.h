// Starts a TCP connection to a host that may be a name, without stalling the loop while it is looked up.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "io/loop.h"
#include "io/socket.h"

namespace touchline::io {

class dialer {
 public:
  /// A socket that is connecting, or the reason why there is none.
  using callback = std::function<void(unique_fd socket, const std::string& failure)>;

  /// For a numeric host or a known name, `done` runs before this returns. It does not run after cancel() or
  /// destruction.
  void dial(loop& owner, const endpoint& to, const std::string& source_host, callback done);
  void cancel() { pending_.reset(); }
  /// The address did not answer: the next dial takes the name's next one.
  void skip_address() { ++skipped_; }

 private:
  std::shared_ptr<callback> pending_;
  unsigned skipped_ = 0;
};

}  // namespace touchline::io
