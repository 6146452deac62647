// The load balancer behind a local cluster's shared URL. It does what packaging/haproxy.cfg does, so that
// `touchline up` needs no other program. It has one thread and passes whole responses, which is enough for
// a demonstration and not for an audience.
#pragma once

#include <memory>
#include <string>

#include "cluster/config/settings_file.h"

namespace touchline::local {

/// Where a new local cluster's balancer goes: on the first origin's host, at the port after the origins'.
std::string balancer_url(const cluster::settings_file& file);

/// Its `shared_url` is one that balancer_url() gave, perhaps before origins were added.
bool has_own_balancer(const cluster::settings_file& file);

class balancer {
 public:
  /// Listens at the file's `shared_url`, with the first edge's certificate. Throws if it cannot.
  explicit balancer(const cluster::settings_file& file);
  ~balancer();

 private:
  class proxy;
  std::unique_ptr<proxy> proxy_;
};

}  // namespace touchline::local
