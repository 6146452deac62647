// A session's URLs on the machines of the cluster, and the redirect to one of them.
#pragma once

#include <string>
#include <vector>

#include "cluster/map_view.h"
#include "edge/credentials.h"
#include "net/http_server.h"

namespace touchline::edge {

class addresses {
 public:
  addresses(const cluster::map_view& view, const credentials& signer) : view_(view), signer_(signer) {}

  /// One for each of these machines that the map knows.
  [[nodiscard]] std::vector<std::string> urls(const ticket& session,
                                              const std::vector<node_id>& machines) const;
  /// 307 to `resource` and `query` under the session's URL on that machine, which must be known.
  void redirect(const net::exchange& reply, const ticket& session, node_id to, std::string_view resource,
                std::string_view query) const;

 private:
  const cluster::map_view& view_;
  const credentials& signer_;
};

}  // namespace touchline::edge
