#include "rehearsal/load/clocks.h"

#include <absl/strings/numbers.h>

namespace touchline::rehearsal {

clocks::clocks(io::loop& owner, http::http_client& http, const name_table& names,
               const clock_offset* coordinator)
    : loop_(owner), http_(http), names_(names), coordinator_(coordinator), timer_(owner) {
  // No multiple of the segment period, so that the probes do not all fall in a burst.
  constexpr millis probe_period_ms = 10'700;
  timer_.every(probe_period_ms, [this] {
    for (const auto& [node, offset] : servers_) {
      probe(node, 2);
    }
  });
}

void clocks::follow(node_index node) {
  if (coordinator_ != nullptr && node != unknown_node && servers_.try_emplace(node).second) {
    probe(node, 4);
  }
}

void clocks::probe(node_index node, int times) {
  http_.send(names_.url(node), {.target = "/healthz", .timeout_ms = 2000},
             [this, node, times, sent_ms = loop_.wall_ms()](const http::client_response& response) {
               if (millis theirs_ms = 0;
                   absl::SimpleAtoi(std::string(response.header("Touchline-Cluster-Time")), &theirs_ms)) {
                 servers_[node].sample(sent_ms, theirs_ms, loop_.wall_ms());
                 if (times > 1) {
                   probe(node, times - 1);
                 }
               }
             });
}

std::optional<millis> clocks::from_server(node_index node, millis server_ms) {
  if (coordinator_ == nullptr) {
    return server_ms;
  }
  follow(node);
  const auto found = servers_.find(node);
  if (found == servers_.end() || !found->second.known()) {
    return std::nullopt;
  }
  return from_own(server_ms - found->second.ahead_ms());
}

millis clocks::server_error_ms(const std::vector<site_id>& sites) const {
  millis worst_ms = 0;
  for (const site_id site : sites) {
    std::vector<millis> offsets;
    millis error_ms = 0;
    for (const node_index node : names_.machines(site)) {
      if (const auto found = servers_.find(node); found != servers_.end() && found->second.known()) {
        offsets.push_back(found->second.ahead_ms());
        error_ms = std::max(error_ms, found->second.error_ms());
      }
    }
    if (!offsets.empty()) {
      worst_ms = std::max(worst_ms, error_ms + std::ranges::max(offsets) - std::ranges::min(offsets));
    }
  }
  return worst_ms;
}

}  // namespace touchline::rehearsal
