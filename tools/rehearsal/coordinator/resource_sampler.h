// What is sampled rather than counted: who watches where each second, and the servers' CPU, memory and
// composites. The servers' counters are read often, so that little is lost with a node that dies.
#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "rehearsal/coordinator/coordinator_context.h"
#include "rehearsal/coordinator/shared_network.h"

namespace touchline::rehearsal {

struct second_sample {
  std::uint64_t viewers = 0;
  std::vector<std::uint32_t> by_site;
  std::uint32_t fullest_machine = 0;
  std::uint32_t machines_over_capacity = 0;
  /// Places that are free in the healthy machines of the site with the most, as a share of all its places.
  double max_free_share = 0;
  std::optional<double> server_cpu_s;
  double generator_cpu_s = 0;
  network_sample network;
};

/// A time for which a node did not answer, though no happening held it.
struct unplanned_stop {
  node_index node = 0;
  std::uint32_t at_s = 0;
  std::optional<std::uint32_t> until_s;
};

/// The sum of a metric's samples in Prometheus text, of those whose labels include `label`.
std::optional<double> read_metric(std::string_view text, std::string_view name, std::string_view label = "");

class resource_sampler {
 public:
  explicit resource_sampler(coordinator_context& context) : context_(context), timer_(context.loop) {}

  /// Reads every node's metrics. The first reading is the zero.
  void scrape();
  /// Takes a sample each second from now on.
  void begin();
  void end();

  [[nodiscard]] const std::vector<second_sample>& samples() const { return samples_; }
  /// Viewers that this edge says it admits, or the scenario's figure if it has not said.
  [[nodiscard]] std::uint32_t capacity(node_index node) const;
  [[nodiscard]] std::optional<double> composites() const { return composites_.sum; }
  [[nodiscard]] std::optional<double> server_cpu_s() const { return cpu_s_.sum; }
  [[nodiscard]] std::optional<double> server_rss_mib() const { return peak_rss_mib_; }
  /// Sent by edges, in each second. What a node sent between two readings is spread evenly over that time.
  [[nodiscard]] const std::vector<double>& node_messages() const { return node_messages_; }
  [[nodiscard]] const std::vector<unplanned_stop>& stops() const { return stops_; }

 private:
  /// The growth of a counter over all nodes, each of which may start again from zero.
  struct growth {
    std::map<node_index, double> last;
    std::optional<double> sum;
    void take(node_index node, std::optional<double> value);
  };

  struct message_reading {
    millis at_ms = 0;
    double sent = 0;
  };

  void take_sample();
  void take_silence(node_index node, millis asked_ms);
  void take_messages(node_index node, double sent);
  void read_own_cluster();
  void take_metrics(node_index node, std::string_view text);

  coordinator_context& context_;
  util::timer timer_;
  std::vector<second_sample> samples_;
  growth composites_;
  growth cpu_s_;
  std::map<node_index, std::uint32_t> capacities_;
  std::map<node_index, double> rss_mib_;
  std::optional<double> peak_rss_mib_;
  std::map<node_index, message_reading> last_messages_;
  std::vector<double> node_messages_;
  std::vector<unplanned_stop> stops_;
  std::map<node_index, std::size_t> last_stop_;
};

}  // namespace touchline::rehearsal
