#include "feed/relay/upstream_selector.h"

#include <algorithm>

#include "feed/relay/relay_selector.h"

namespace touchline::feed {
namespace {

constexpr millis vouching_ms = 450;
constexpr std::uint64_t rounds_to_connect = 3;
constexpr int neighbour_timeout_rounds = 4;

}  // namespace

void upstream_selector::next_round(bool standby) {
  ++rounds_;
  const auto vouching = [&](node_id node) { return vouching_.within(node, vouching_ms); };
  upstreams_ = view_.origins();
  if (!upstreams_.empty()) {
    std::ranges::rotate(
        upstreams_, upstreams_.begin() + static_cast<std::ptrdiff_t>(view_.own_site() % upstreams_.size()));
  }
  origins_lost_ = rounds_ > rounds_to_connect && std::ranges::none_of(upstreams_, vouching);
  choose_neighbour(standby);
  if (neighbour_) {
    upstreams_.push_back(*neighbour_);
  }
  std::ranges::stable_partition(upstreams_, vouching);
}

void upstream_selector::choose_neighbour(bool standby) {
  if (neighbour_ && vouching_.within(*neighbour_, vouching_ms) &&
      view_.node(*neighbour_).state() == cluster::active) {
    neighbour_silence_ = 0;
    return;
  }
  if (neighbour_ && ++neighbour_silence_ < neighbour_timeout_rounds) {
    return;
  }
  const std::vector<std::vector<node_id>> sites = nearby_relay_orders(view_);
  neighbour_silence_ = 0;
  neighbour_.reset();
  if (!sites.empty()) {
    const std::size_t turn = neighbours_tried_++ + (standby ? 1 : 0);
    const std::vector<node_id>& order = sites[turn % sites.size()];
    neighbour_ = order[turn / sites.size() % std::min(relays_per_site, order.size())];
  }
}

}  // namespace touchline::feed
