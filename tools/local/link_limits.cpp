#include "local/link_limits.h"

#include <fmt/format.h>

#include <filesystem>

#include "ctl/child_process.h"
#include "local/private_network.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::local {
namespace {

/// Each link has the queue that Linux gives an Ethernet interface, and can send 2 ms of traffic at once.
std::string shaper_commands(const std::vector<std::string>& addresses, double mbit_s) {
  std::string commands = "qdisc add dev lo root handle 1: htb\n";
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    commands += fmt::format(
        "class add dev lo parent 1: classid 1:{0:x} htb rate {1:.0f}bit burst {2:.0f} cburst {2:.0f} "
        "quantum 65536\n"
        "qdisc add dev lo parent 1:{0:x} pfifo_fast\n"
        "filter add dev lo parent 1: protocol ip prio 1 u32 match ip src {3}/32 flowid 1:{0:x}\n",
        index + 1, mbit_s * 1e6, 3000 + mbit_s * 250, addresses[index]);
  }
  return commands;
}

}  // namespace

std::string limit_links(const std::vector<std::string>& addresses, double mbit_s) {
  if (!in_private_network()) {
    return "links are limited only in a private network";
  }
  const std::filesystem::path batch =
      std::filesystem::temp_directory_path() / ("touchline-links-" + util::to_hex(util::random_bytes(8)));
  std::string problem;
  try {
    util::write_file(batch, shaper_commands(addresses, mbit_s));
    // With loopback's own 64 KiB packets, TCP would start with windows forty times too large.
    if (ctl::child_process({{"ip", "link", "set", "lo", "mtu", "1500", "txqueuelen", "1000"}}).wait() != 0 ||
        ctl::child_process({{"tc", "-batch", batch}}).wait() != 0) {
      problem = "tc refused the rules; the kernel may lack sch_htb or cls_u32";
    }
  } catch (const std::exception& error) {
    problem = fmt::format("{}; install iproute2", error.what());
  }
  std::filesystem::remove(batch);
  return problem;
}

}  // namespace touchline::local
