#include "admin/required_keys.h"

#include <algorithm>

namespace touchline::admin {
namespace {

/// Each origin speaks once a second.
constexpr millis lease_ms = 10'000;
constexpr millis old_value_lease_ms = 5000;

}  // namespace

status_report required_keys::own_report() const {
  status_report said;
  said.set_required_keys_generation(own_.required_generation);
  said.set_finished_secret(own_.finished_secret);
  return said;
}

void required_keys::hear(node_id node, const status_report& said, source from) {
  if (from != source::edge) {
    std::erase_if(by_node_, [](const auto& each) { return each.first.second == source::edge; });
  }
  by_node_[{node, from}] = said.required_keys_generation();
  if (own_.generation == said.required_keys_generation()) {
    own_.drop_old_value(said.finished_secret());
  }
}

void required_keys::renew(const status_report& said, std::optional<millis> now_ms) {
  const millis age_ms = now_ms && said.has_sent_ms() ? std::max<millis>(*now_ms - said.sent_ms(), 0) : 0;
  renewed_ms_ = std::max<std::optional<millis>>(renewed_ms_, clock_.now_ms() - age_ms);
}

bool required_keys::missed() const {
  return std::ranges::any_of(by_node_, [this](const auto& each) { return own_.generation < each.second; });
}

bool required_keys::leased() const {
  return renewed_ms_ > clock_.now_ms() - lease_ms;
}

std::string_view required_keys::doubt_about(std::string_view token) const {
  if (token.empty()) {
    return "";
  }
  if (missed()) {
    return retired_keys_problem;
  }
  if (renewed_ms_ > clock_.now_ms() - old_value_lease_ms) {
    return "";
  }
  for (const cluster::accepted_tokens* held :
       {&own_.operator_token, &own_.monitor_token, &own_.publisher_token}) {
    if (held->is_old_value(token)) {
      return "That token is being replaced, and this node cannot tell whether it has been retired. Use the "
             "new one.";
    }
    if (!leased() && held->accepts(token)) {
      return unconfirmed_keys_problem;
    }
  }
  return "";
}

}  // namespace touchline::admin
