// The routes that edges and origins both serve: health, metrics, catalogues, impressions and the pages.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <string_view>

#include "admin/description_routes.h"
#include "auth/sign_in.h"
#include "cluster/cluster_clock.h"
#include "cluster/config/settings.h"
#include "cluster/map_view.h"
#include "http/http_server.h"
#include "model/match.pb.h"
#include "model/match_freshness.h"
#include "model/types.h"
#include "sessions/session_store.h"
#include "util/json.h"

namespace touchline::admin {

class required_keys;

using path_parts = absl::InlinedVector<std::string_view, 6>;
/// The parts of a path between its slashes: "/v1/matches/final" gives three.
path_parts split_path(std::string_view path);

/// The password of `Authorization: Basic`, or empty. That is how a publisher sends a token that is in its
/// URL.
std::string basic_password(const http::request& request);

/// Answers 401 and returns false unless the request carries `token`. `whose` is "operator" or "publisher".
bool authorise(const http::request& request, const http::response_handle& reply,
               const cluster::accepted_tokens& token, std::string_view whose);
/// The same for a request that changes nothing, which the monitor's token may make as well as the operator's.
bool authorise_read(const http::request& request, const http::response_handle& reply,
                    const cluster::keys& secrets);

/// Answers 503 and returns true if the request carries a token that the node's keys may be too old to judge.
/// A node that merely hears nobody redirects Prometheus to the few metrics that need no token.
bool refuse_doubtful_token(const http::request& request, const http::response_handle& reply,
                           const required_keys& keys);

/// What the routes need to know of the node that serves them.
struct node_facts {
  /// Why it is not healthy, and the mend. Empty once it has caught up and serves.
  std::function<std::string()> problem;
  const cluster::cluster_clock& time;
  const cluster::map_view& view;
  match_finder with_match;
  /// How long ago the node's copy of the matches was confirmed.
  std::function<millis()> matches_age_ms;
  /// Answers GET /v1/status.
  std::function<void(http::response_handle)> status;
  /// The body of GET /v1/status/machines. Only an origin has it.
  std::function<util::json()> machines;
  blob_reader read_blob;
  /// Edges only. An operator has taken it out of service.
  std::function<bool()> draining;
  /// Edges only. For a load balancer: how much it can still take, from 1 to 100.
  std::function<std::uint32_t()> weight;
  /// Edges only. Its one problem is that no site has the feed, so its viewers would be no better off
  /// elsewhere.
  std::function<bool()> only_awaits_origins;
};

class routes {
 public:
  routes(const cluster::keys& secrets, auth::sign_in& members, sessions::accounts& accounts, node_facts node)
      : secrets_(secrets), members_(members), accounts_(accounts), node_(std::move(node)) {}

  /// The last resort of a node's handler: whatever is not one of these routes gets 404.
  void handle(const http::request& request, http::response_handle reply);

 private:
  void handle_write(const http::request& request, const path_parts& path, const http::response_handle& reply);
  /// These two check the token and read the request. If they give nothing, they have answered it.
  [[nodiscard]] std::optional<session_id> operators_session(const http::request& request,
                                                            const path_parts& path,
                                                            const http::response_handle& reply) const;
  [[nodiscard]] std::optional<member_id> operators_member(const http::request& request,
                                                          const http::response_handle& reply) const;
  void find_session(const http::request& request, const path_parts& path, const http::response_handle& reply);
  void find_member(const http::request& request, std::string_view match_name,
                   const http::response_handle& reply);
  void revoke(const http::request& request, const path_parts& path, const http::response_handle& reply);
  void erase_member(const http::request& request, std::string_view match_name,
                    const http::response_handle& reply);
  void impressions(const http::request& request, const path_parts& path, const http::response_handle& reply);

  const cluster::keys& secrets_;
  auth::sign_in& members_;
  sessions::accounts& accounts_;
  node_facts node_;
  description_routes descriptions_{secrets_, members_, node_.with_match, node_.read_blob};
};

}  // namespace touchline::admin
