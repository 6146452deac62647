// Decides whether a request comes from a member who may watch a match, and refuses it with the cause if not.
#pragma once

#include <functional>
#include <optional>

#include "auth/jwks_cache.h"
#include "auth/member_token.h"
#include "cluster/node_context.h"
#include "http/http_server.h"

namespace touchline::auth {

void refuse_revoked(const http::response_handle& reply);
/// Answers 403 if the member is revoked, or 503 if the map cannot say yet.
bool answered_if_shut_out(const cluster::map_view& view, member_id member,
                          const http::response_handle& reply);

class sign_in {
 public:
  using on_member = std::function<void(const member&)>;

  /// It fetches the identity provider's keys itself.
  explicit sign_in(const cluster::node_context& node);
  /// For another loop, with that loop's copies. `provider` is null if there is none.
  sign_in(const cluster::node_settings& settings, const cluster::keys& secrets, const cluster::map_view& view,
          const cluster::cluster_clock& time, provider_keys* provider)
      : settings_(settings), secrets_(secrets), view_(view), time_(time), provider_(provider) {}

  /// Null unless it fetches the keys itself.
  jwks_cache* cache() { return cache_.get(); }

  /// Either calls back or answers 401, 403 or 503. It does so at once, unless the token is signed by a key
  /// that the identity provider may have added since it was last asked.
  void authorise(std::string_view token, std::string_view match, const http::response_handle& reply,
                 const on_member& allowed) {
    check(token, match, reply, allowed, true);
  }

  /// The member that an operator's request names, as in `{"sub": "alice"}`.
  [[nodiscard]] std::optional<member_id> member_named_in(std::string_view body) const {
    return auth::member_named_in(util::parse_json(body).value_or(nullptr), settings_.owner.cluster_id);
  }

 private:
  void check(std::string_view token, std::string_view match, const http::response_handle& reply,
             const on_member& allowed, bool may_refresh);

  const cluster::node_settings& settings_;
  const cluster::keys& secrets_;
  const cluster::map_view& view_;
  const cluster::cluster_clock& time_;
  std::unique_ptr<jwks_cache> cache_;
  provider_keys* provider_;
};

}  // namespace touchline::auth
