// A session's URLs on the machines of the cluster and under its shared URLs, and the redirect to a machine.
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
  /// `shared_urls` is as in the node's settings.
  session_urls(const cluster::map_view& view, const auth::credentials& signer,
               std::vector<std::string> shared_urls = {});

  /// The URL for a stock player that has been placed on that machine: under the site's shared URL if it has
  /// one, or else on the machine.
  [[nodiscard]] std::string entry(const session_claims& session, node_id machine) const;
  /// The shared URL that the request was sent to, or empty. Such a player knows no other, so it is never
  /// redirected.
  [[nodiscard]] std::string_view shared_url_of(const http::request& request) const;
  /// The session's URL under that one.
  [[nodiscard]] std::string under(std::string_view url, const session_claims& session) const;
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
  /// The request names another edge, and has come on a connection that was made for this one. A browser does
  /// that if the two share an address and a certificate.
  [[nodiscard]] bool is_misdirected(const http::request& request) const;
  /// 307 to `resource` and `query` under the session's URL on that machine, which must be known.
  void redirect(const http::response_handle& reply, const session_claims& session, node_id to,
                std::string_view resource, std::string_view query) const;

 private:
  const cluster::map_view& view_;
  const auth::credentials& signer_;
  std::vector<std::string> shared_by_site_;
  std::vector<std::string> shared_;  // the different ones
};

}  // namespace touchline::edge
