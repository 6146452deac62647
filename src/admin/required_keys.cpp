#include "admin/required_keys.h"

#include <algorithm>

namespace touchline::admin {
namespace {

/// Each origin speaks once a second.
constexpr millis old_value_lease_ms = 5000;

}  // namespace

void required_keys::hear(node_id origin, const status_report& said, source from) {
  heard_ms_ = clock_.now_ms();
  by_origin_[{origin, from}] = said.required_keys_generation();
  if (own_.generation == said.required_keys_generation()) {
    own_.drop_old_value(said.finished_secret());
  }
}

bool required_keys::missed() const {
  return std::ranges::any_of(by_origin_, [this](const auto& each) { return own_.generation < each.second; });
}

std::string_view required_keys::doubt_about(std::string_view token) const {
  if (token.empty()) {
    return "";
  }
  if (missed()) {
    return retired_keys_problem;
  }
  const bool would_hear = heard_ms_ && clock_.now_ms() - *heard_ms_ < old_value_lease_ms;
  return !would_hear && (own_.operator_token.is_old_value(token) || own_.monitor_token.is_old_value(token) ||
                         own_.publisher_token.is_old_value(token))
             ? "That token is being replaced, and this node cannot tell whether it has been retired. Use the "
               "new one."
             : "";
}

}  // namespace touchline::admin
