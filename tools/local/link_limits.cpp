#include "local/link_limits.h"

#include <fmt/format.h>

#include <algorithm>

#include "local/private_network.h"

namespace touchline::local {
namespace {

/// Each link has the queue that Linux gives an Ethernet interface, and can send 2 ms of traffic at once.
std::string shaper_commands(const std::string& device, const std::vector<std::string>& addresses,
                            double mbit_s) {
  std::string commands = fmt::format("qdisc add dev {} root handle 1: htb\n", device);
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    commands += fmt::format(
        "class add dev {4} parent 1: classid 1:{0:x} htb rate {1:.0f}bit burst {2:.0f} cburst {2:.0f} "
        "quantum 65536\n"
        "qdisc add dev {4} parent 1:{0:x} pfifo_fast\n"
        "filter add dev {4} parent 1: protocol ip prio 1 u32 match ip src {3}/32 flowid 1:{0:x}\n",
        index + 1, mbit_s * 1e6, 3000 + mbit_s * 250, addresses[index], device);
  }
  return commands;
}

}  // namespace

std::string limit_links(const std::string& device, const std::vector<std::string>& addresses, double mbit_s) {
  // With loopback's own 64 KiB packets, TCP would start with windows forty times too large.
  const std::string problem = run_iproute("ip", "link set lo mtu 1500 txqueuelen 1000\n");
  return problem.empty() ? run_iproute("tc", shaper_commands(device, addresses, mbit_s)) : problem;
}

std::string limit_packets(const std::vector<std::string>& addresses, std::uint32_t packets_s) {
  // The shaper counts only bytes, so each packet is made to weigh far more than what it carries.
  constexpr std::uint64_t weight_bytes = 60'000;
  constexpr std::uint64_t burst_packets = 20;
  constexpr std::uint64_t queue_ms = 200;
  std::string commands =
      "qdisc add dev lo root handle 1: htb direct_qlen 100000\n"
      "filter add dev lo parent 1: protocol ip prio 1 u32 match ip src 127.0.0.1/32 flowid 1:0\n"
      "filter add dev lo parent 1: protocol ip prio 1 u32 match ip dst 127.0.0.1/32 flowid 1:0\n";
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    commands += fmt::format(
        "class add dev lo parent 1: classid 1:{0:x} htb rate {1}bit overhead {2} quantum {2} burst {3} "
        "cburst {3}\n"
        "qdisc add dev lo parent 1:{0:x} pfifo limit {4}\n"
        "filter add dev lo parent 1: protocol ip prio 2 u32 match ip src {5}/32 flowid 1:{0:x}\n"
        "filter add dev lo parent 1: protocol ip prio 3 u32 match ip dst {5}/32 flowid 1:{0:x}\n",
        index + 1, 8 * weight_bytes * packets_s, weight_bytes, burst_packets * weight_bytes,
        std::max(packets_s * queue_ms / 1000, burst_packets), addresses[index]);
  }
  return run_iproute("tc", commands);
}

}  // namespace touchline::local
