#include "placement/load_aggregator.h"

#include "placement/placement.pb.h"

namespace touchline::placement {
namespace {

constexpr millis announce_period_ms = 400;
constexpr millis report_life_ms = 1500;

}  // namespace

load_aggregator::load_aggregator(util::scheduler& clock, const cluster::map_view& map,
                                 cluster::broadcaster& board)
    : clock_(clock), map_(map), board_(board), announcer_(clock) {
  board.on_report(cluster::topic::placement, [this](node_id from, std::string_view bytes) {
    wire::load message;
    if (map_.knows(from) && message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      reports_[map_.node(from).site()] = {from_wire(message), clock_.now_ms()};
    }
  });
  announcer_.every(announce_period_ms, [this] { announce(); });
}

void load_aggregator::announce() {
  std::erase_if(reports_, [this](const auto& entry) {
    return clock_.now_ms() - entry.second.heard_ms > report_life_ms;
  });
  if (reports_.empty()) {
    return;  // this origin is the one that is cut off
  }
  wire::broadcast broadcast;
  for (const auto& [site, latest] : reports_) {
    wire::site_load& entry = *broadcast.add_sites();
    entry.set_site(site);
    *entry.mutable_load() = to_wire(latest.message);
  }
  board_.announce(cluster::topic::placement, broadcast.SerializeAsString());
}

}  // namespace touchline::placement
