#include "feed/relay/outage_survey.h"

#include <algorithm>

#include "feed/relay/relay_selector.h"

namespace touchline::feed {
namespace {

/// In a network of this many sites, two may fail together.
constexpr std::size_t sites_for_two_faults = 5;

std::size_t site_count(const cluster::map_view& view) {
  std::size_t count = 0;
  for (site_id site = 0; site < static_cast<site_id>(view.map().sites_size()); ++site) {
    count += view.machines_of(site).empty() ? 0 : 1;
  }
  return count;
}

}  // namespace

void outage_survey::next_round(bool standby, bool has_feed) {
  const std::size_t sites = site_count(view_);
  answers_needed_ = sites >= sites_for_two_faults ? 2 : 1;
  wire::packet packet;
  packet.mutable_feed_query()->set_sent_ms(clock_.now_ms());
  packet.mutable_feed_query()->set_lacks_feed(!has_feed);
  if (sites == 1) {  // the other machines stand in for sites, and one that is alone queries itself
    std::vector<node_id> machines = relay_order(view_, view_.own_site());
    if (machines.size() > 1) {
      std::erase(machines, view_.self());
    }
    send(peers_, std::span(machines).first(std::min(machines.size(), relays_per_site)), packet);
  }
  for (const std::vector<node_id>& order : nearby_relay_orders(view_)) {
    send(peers_, order[standby && order.size() > 1 ? 1 : 0], packet);
  }
}

void outage_survey::on_answer(node_id from, const wire::feed_answer& answer, millis lapsed_ms) {
  const millis sent_ms = answer.queried_ms();
  if (sent_ms > clock_.now_ms()) {
    return;  // to a query from before this machine was rebooted
  }
  millis& last_ms = answered_.try_emplace(view_.node(from).site(), sent_ms).first->second;
  last_ms = std::max(last_ms, sent_ms);
  if (answer.has_feed() && sent_ms - outage_spread_ms >= lapsed_ms) {
    feed_elsewhere_ms_ = sent_ms;
  }
}

std::optional<millis> outage_survey::in_touch_ms() const {
  if (answered_.size() < answers_needed_ || feed_elsewhere_ms_ >= clock_.now_ms() - currency_ms) {
    return std::nullopt;
  }
  std::vector<millis> times_ms;
  times_ms.reserve(answered_.size());
  for (const auto& [site, sent_ms] : answered_) {
    times_ms.push_back(sent_ms);
  }
  std::ranges::sort(times_ms, std::greater{});
  return times_ms[answers_needed_ - 1];
}

}  // namespace touchline::feed
