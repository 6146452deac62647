// The addresses that host names last had, shared by the whole process. A resolver can take seconds, which is
// longer than most callers may wait. So a name that has been found once is answered at once, and is looked up
// again in the background. A look-up that finds nothing changes nothing.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <vector>

#include "io/socket.h"

namespace touchline::io {

class name_cache {
 public:
  using addresses = std::vector<socket_address>;
  using resolver = std::function<addresses(const endpoint&)>;

  /// `resolve` blocks, and may outlive this.
  name_cache(resolver resolve, std::chrono::milliseconds refresh_after);
  /// Over the system's resolver.
  static name_cache& shared();

  /// Never blocks. Empty if the name has not been found yet.
  addresses known(const endpoint& where);
  /// Blocks only if the name has not been found yet.
  addresses find(const endpoint& where);

 private:
  struct state;
  std::shared_ptr<state> state_;
};

}  // namespace touchline::io
