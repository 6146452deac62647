#include "feed/last_seen_table.h"

#include <algorithm>

namespace touchline::feed {
namespace {

constexpr millis roll_span_ms = 2000;

}  // namespace

void last_seen_table::heard(node_id node, millis age_ms) {
  const millis at_ms = clock_.now_ms() - age_ms;
  millis& last = last_ms_.try_emplace(node, at_ms).first->second;
  last = std::max(last, at_ms);
}

void last_seen_table::merge(const wire::roll_call& roll) {
  for (int i = 0; i < std::min(roll.nodes_size(), roll.ages_ms_size()); ++i) {
    heard(roll.nodes(i), std::clamp<millis>(roll.ages_ms(i), 0, roll_span_ms));
  }
}

std::optional<millis> last_seen_table::last_ms(node_id node) const {
  const auto found = last_ms_.find(node);
  return found == last_ms_.end() ? std::nullopt : std::optional(found->second);
}

bool last_seen_table::within(node_id node, millis span_ms) const {
  const std::optional<millis> last = last_ms(node);
  return last && clock_.now_ms() - *last <= span_ms;
}

wire::roll_call last_seen_table::roll() const {
  const millis now_ms = clock_.now_ms();
  wire::roll_call roll;
  for (const auto& [node, at_ms] : last_ms_) {
    if (now_ms - at_ms <= roll_span_ms) {
      roll.add_nodes(node);
      roll.add_ages_ms(now_ms - at_ms);
    }
  }
  return roll;
}

}  // namespace touchline::feed
