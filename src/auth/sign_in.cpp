#include "auth/sign_in.h"

#include <fmt/format.h>

#include "cluster/revocations.h"

namespace touchline::auth {
namespace {

void refuse_for_now(const http::response_handle& reply, std::string_view cause) {
  reply.problem(503, fmt::format("This node cannot check the member token just now: {}. Try again.", cause),
                "Retry-After: 1\r\n");
}

}  // namespace

void refuse_revoked(const http::response_handle& reply) {
  reply.problem(403, "The operator has revoked this member's access. Contact the service.");
}

bool answered_if_shut_out(const cluster::map_view& view, member_id member,
                          const http::response_handle& reply) {
  if (!view.map().awaited_revocations().empty()) {
    refuse_for_now(reply, "the cluster has been restored, and is collecting the later revocations");
    return true;
  }
  if (view.map().doubted_before_epoch() != 0) {
    refuse_for_now(reply, "the cluster has been restored without its list of revocations");
    return true;
  }
  const bool revoked = cluster::is_revoked(view, member);
  if (revoked) {
    refuse_revoked(reply);
  }
  return revoked;
}

sign_in::sign_in(const cluster::node_context& node)
    : sign_in(node.settings, node.settings.secrets, node.view, node.time, nullptr) {
  if (!node.settings.sign_in.jwks_url.empty()) {
    cache_ = std::make_unique<jwks_cache>(node.loop, node.settings.sign_in, node.settings.data_dir);
    provider_ = cache_.get();
  }
}

void sign_in::check(std::string_view token, std::string_view match, const http::response_handle& reply,
                    const on_member& allowed, bool may_refresh) {
  const std::optional<millis> now_ms = time_.now_ms();
  if (!now_ms) {
    refuse_for_now(reply, "it has not learned the cluster's time yet");
    return;
  }
  const auto result = read_member_token(
      token, {settings_.sign_in, settings_.owner.cluster_id, secrets_.member_secrets,
              provider_ != nullptr ? provider_->keys() : std::span<const public_key>(), *now_ms});
  if (const auto* found = std::get_if<member>(&result)) {
    if (answered_if_shut_out(view_, found->id, reply)) {
      return;
    }
    if (allows(found->matches, match)) {
      allowed(*found);
    } else {
      reply.problem(403, "The member token does not allow this match. Choose one that it lists.");
    }
    return;
  }
  const auto& fault = std::get<token_fault>(result);
  if (fault.unknown_key && may_refresh) {
    if (!provider_->refresh([this, token = std::string(token), match = std::string(match), reply, allowed] {
          check(token, match, reply, allowed, false);
        })) {
      refuse_for_now(reply, "too many are waiting for the identity provider's keys");
    }
  } else if (fault.unknown_key && !provider_->failure().empty()) {
    refuse_for_now(reply,
                   fmt::format("it cannot fetch the identity provider's keys ({})", provider_->failure()));
  } else {
    reply.problem(401, fault.cause, "WWW-Authenticate: Bearer\r\n");
  }
}

}  // namespace touchline::auth
