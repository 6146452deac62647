#include "rpc/mesh_metrics.h"

#include "util/log.h"
#include "util/metrics.h"

namespace touchline::rpc {
namespace {

prometheus::Counter& drops(const std::string& reason) {
  return util::counter("touchline_mesh_dropped_total", "Messages to other nodes that were never written.",
                       {{"reason", reason}});
}

prometheus::Counter& refusals() {
  return util::counter("touchline_mesh_refused_total",
                       "Calls to the peer port that ended without a valid hello.");
}

}  // namespace

mesh_metrics::mesh_metrics()
    : dialled_(util::counter("touchline_mesh_dials_total", "Calls made to other nodes.")),
      stalled_(
          util::counter("touchline_mesh_stalls_total",
                        "Times that a node acknowledged nothing for 1.5 s, and its connection was kept.")),
      opened_(util::counter("touchline_mesh_opened_total", "Connections opened with other nodes.")),
      failed_(util::counter("touchline_mesh_failures_total", "Connections to nodes that failed or broke.")),
      expired_(drops("unreachable")) {
  drops("queue_full");
  drops("too_large");
  refusals();
  set_open_links(0);
  for (std::size_t rank = 0; rank < channels.size(); ++rank) {
    sent_.at(rank) = traffic_of(channels.at(rank), "sent");
    received_.at(rank) = traffic_of(channels.at(rank), "received");
  }
}

mesh_metrics::traffic mesh_metrics::traffic_of(const channel_info& on, const char* direction) {
  const util::labels labels{{"channel", std::string(on.name)}, {"direction", direction}};
  return {&util::counter("touchline_mesh_messages_total", "Messages between nodes.", labels),
          &util::counter("touchline_mesh_bytes_total", "Bytes in messages between nodes.", labels)};
}

void mesh_metrics::count(const traffic_by_channel& counters, channel on, std::size_t bytes) {
  const traffic& counted = counters.at(rank_of(on));
  counted.messages->Increment();
  counted.bytes->Increment(static_cast<double>(bytes));
}

void mesh_metrics::dropped(node_id peer, const std::string& reason) {
  drops(reason).Increment();
  log::warn("message to a peer dropped", {{"peer", peer}, {"reason", reason}});
}

void mesh_metrics::connection_refused(const std::string& cause) {
  refusals().Increment();
  log::info("call to the peer port came to nothing", {{"cause", cause}});
}

void mesh_metrics::set_open_links(std::size_t count) {
  util::gauge("touchline_mesh_links", "Open connections with other nodes.").Set(static_cast<double>(count));
}

}  // namespace touchline::rpc
