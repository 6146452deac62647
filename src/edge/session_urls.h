// A session's URLs on the machines of the cluster, and the redirect to one of them.
#pragma once

#include <string>
#include <vector>

#include "auth/credentials.h"
#include "cluster/map_view.h"
#include "http/http_server.h"
#include "model/types.h"

namespace touchline::edge {

class session_urls {
 public:
  session_urls(const cluster::map_view& view, const auth::credentials& signer)
      : view_(view), signer_(signer) {}

  /// One for each of these machines that the map knows.
  [[nodiscard]] std::vector<std::string> on(const session_claims& session,
                                            const std::vector<node_id>& machines) const;
  /// Their sites' names, in the same order.
  [[nodiscard]] std::vector<std::string> sites_of(const std::vector<node_id>& machines) const;
  /// The addresses of a few other machines that a joiner could try, in the nearest other sites if there are
  /// any.
  [[nodiscard]] std::vector<std::string> other_edges(std::uint64_t random) const;
  /// The machine that a player names in `from`.
  [[nodiscard]] std::optional<node_id> machine_at(std::string_view host_and_port) const;
  /// 307 to `resource` and `query` under the session's URL on that machine, which must be known.
  void redirect(const http::response_handle& reply, const session_claims& session, node_id to,
                std::string_view resource, std::string_view query) const;

 private:
  const cluster::map_view& view_;
  const auth::credentials& signer_;
};

}  // namespace touchline::edge
