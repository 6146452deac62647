#include "feed/last_seen_table.h"

#include <algorithm>

namespace touchline::feed {
namespace {

constexpr millis roll_span_ms = 2000;

}  // namespace

void last_seen_table::heard(node_id node, millis age_ms) {
  const sighting now{.at_ms = clock_.now_ms() - age_ms, .running_ms = clock_.running_ms() - age_ms};
  sighting& last = last_.try_emplace(node, now).first->second;
  last = {.at_ms = std::max(last.at_ms, now.at_ms), .running_ms = std::max(last.running_ms, now.running_ms)};
}

void last_seen_table::merge(const wire::roll_call& roll) {
  for (int i = 0; i < std::min(roll.nodes_size(), roll.ages_ms_size()); ++i) {
    heard(roll.nodes(i), std::clamp<millis>(roll.ages_ms(i), 0, roll_span_ms));
  }
}

std::optional<millis> last_seen_table::last_ms(node_id node) const {
  const auto found = last_.find(node);
  return found == last_.end() ? std::nullopt : std::optional(found->second.at_ms);
}

bool last_seen_table::within(node_id node, millis span_ms) const {
  const auto found = last_.find(node);
  return found != last_.end() && clock_.running_ms() - found->second.running_ms <= span_ms;
}

wire::roll_call last_seen_table::roll() const {
  const millis now_ms = clock_.now_ms();
  wire::roll_call roll;
  for (const auto& [node, last] : last_) {
    if (now_ms - last.at_ms <= roll_span_ms) {
      roll.add_nodes(node);
      roll.add_ages_ms(now_ms - last.at_ms);
    }
  }
  return roll;
}

}  // namespace touchline::feed
