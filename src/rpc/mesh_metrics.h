// What a node's links carry and lose, for Prometheus.
#pragma once

#include <prometheus/counter.h>

#include <array>
#include <string>

#include "rpc/transport.h"

namespace touchline::rpc {

class mesh_metrics {
 public:
  mesh_metrics();

  void sent(channel on, std::size_t bytes) { count(sent_, on, bytes); }
  void received(channel on, std::size_t bytes) { count(received_, on, bytes); }
  void dialled() { dialled_.Increment(); }
  void stalled() { stalled_.Increment(); }
  void opened() { opened_.Increment(); }
  void failed() { failed_.Increment(); }
  /// A message waited too long for its connection.
  void expired() { expired_.Increment(); }

  static void dropped(node_id peer, const std::string& reason);
  static void connection_refused(const std::string& cause);
  static void set_open_links(std::size_t count);

 private:
  struct traffic {
    prometheus::Counter* messages = nullptr;
    prometheus::Counter* bytes = nullptr;
  };
  using traffic_by_channel = std::array<traffic, channels.size()>;

  static traffic traffic_of(const channel_info& on, const char* direction);
  static void count(const traffic_by_channel& counters, channel on, std::size_t bytes);

  traffic_by_channel sent_;
  traffic_by_channel received_;
  prometheus::Counter& dialled_;
  prometheus::Counter& stalled_;
  prometheus::Counter& opened_;
  prometheus::Counter& failed_;
  prometheus::Counter& expired_;
};

}  // namespace touchline::rpc
