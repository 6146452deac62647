#include "feed/relay/last_seen_table.h"

#include <algorithm>

namespace touchline::feed {
namespace {

constexpr millis listed_for_ms = 2000;

}  // namespace

void last_seen_table::heard(node_id node, millis age_ms) {
  const sighting now{.at_ms = clock_.now_ms() - age_ms, .running_ms = clock_.running_ms() - age_ms};
  sighting& last = last_.try_emplace(node, now).first->second;
  last = {.at_ms = std::max(last.at_ms, now.at_ms), .running_ms = std::max(last.running_ms, now.running_ms)};
}

void last_seen_table::merge(const wire::last_seen_list& last_seen) {
  for (int i = 0; i < std::min(last_seen.nodes_size(), last_seen.ages_ms_size()); ++i) {
    heard(last_seen.nodes(i), std::clamp<millis>(last_seen.ages_ms(i), 0, listed_for_ms));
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

wire::last_seen_list last_seen_table::last_seen() const {
  const millis now_ms = clock_.now_ms();
  wire::last_seen_list last_seen;
  for (const auto& [node, last] : last_) {
    if (now_ms - last.at_ms <= listed_for_ms) {
      last_seen.add_nodes(node);
      last_seen.add_ages_ms(now_ms - last.at_ms);
    }
  }
  return last_seen;
}

}  // namespace touchline::feed
