#include "feed/relay/upstream_selector.h"

#include <algorithm>

#include "feed/packets.h"
#include "feed/relay/relay_selector.h"

namespace touchline::feed {
namespace {

constexpr millis vouching_ms = 450;
constexpr std::uint64_t rounds_to_connect = 3;
constexpr int neighbour_timeout_rounds = 4;
/// What another region must gain for the site to change to it.
constexpr millis nearer_by_ms = 10;

}  // namespace

// A queue only ever lengthens a trip, so the estimate falls at once and rises slowly.
void upstream_selector::vouched(node_id by, millis age_ms) {
  vouching_.heard(by);
  millis& round_trip_ms = round_trips_ms_.try_emplace(by, age_ms).first->second;
  round_trip_ms = std::min(age_ms, round_trip_ms + 1);
}

void upstream_selector::order_origins() {
  upstreams_ = view_.origins();
  const auto trip_ms = [this](node_id origin) {
    return vouching_.within(origin, vouching_ms) ? round_trips_ms_.at(origin) : currency_ms;
  };
  for (const node_id origin : upstreams_) {
    if (!nearest_ || trip_ms(origin) + nearer_by_ms <= trip_ms(*nearest_)) {
      nearest_ = origin;
    }
  }
  const auto far = std::ranges::stable_partition(upstreams_, [this](node_id origin) {
    return view_.node(origin).region() == view_.node(*nearest_).region();
  });
  // Sites spread themselves over their region's origins.
  if (const std::ptrdiff_t near = far.begin() - upstreams_.begin(); near > 0) {
    std::rotate(upstreams_.begin(), upstreams_.begin() + (view_.own_site() % near), far.begin());
  }
}

void upstream_selector::next_round(bool standby) {
  ++rounds_;
  const auto vouching = [&](node_id node) { return vouching_.within(node, vouching_ms); };
  order_origins();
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
