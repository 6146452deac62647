#include "local/private_network.h"

#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <ranges>
#include <system_error>

#include "ctl/child_process.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::local {
namespace {

std::atomic<bool> entered = false;

bool put(const char* path, std::string_view text) {
  std::ofstream file(path);
  return static_cast<bool>(file << text << std::flush);
}

/// Without root, a user namespace gives the same rights over what is made inside it.
bool unshare_as_user() {
  const std::string user = fmt::format("0 {} 1", geteuid());
  const std::string group = fmt::format("0 {} 1", getegid());
  return unshare(CLONE_NEWUSER | CLONE_NEWNET) == 0 && put("/proc/self/setgroups", "deny") &&
         put("/proc/self/uid_map", user) && put("/proc/self/gid_map", group);
}

bool raise_loopback() {
  ifreq request{.ifr_ifrn = {"lo"}};
  request.ifr_flags = IFF_UP | IFF_LOOPBACK | IFF_RUNNING;
  const int handle = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const bool raised = ioctl(handle, SIOCSIFFLAGS, &request) == 0;
  close(handle);
  return raised;
}

std::string replace_table(std::string_view name, const std::string& chains) {
  if (!in_private_network()) {
    return "packets are filtered only in a private network";
  }
  try {
    ctl::child_process nft(
        {{"nft",
          fmt::format("add table ip {0}\ndelete table ip {0}\ntable ip {0} {{\n{1}}}", name, chains)}});
    return nft.wait() == 0 ? "" : "nft refused the rules; the kernel may lack nf_tables";
  } catch (const std::exception& error) {
    return error.what();
  }
}

}  // namespace

std::string enter_private_network() {
  if (in_private_network()) {
    return "";
  }
  if ((unshare(CLONE_NEWNET) != 0 && !unshare_as_user()) || !raise_loopback()) {
    return "this user may not make a network namespace: " + std::generic_category().message(errno);
  }
  entered = true;
  return "";
}

bool in_private_network() {
  return entered;
}

bool can_run_as_group(gid_t group) {
  std::ifstream map("/proc/self/gid_map");
  std::uint64_t inside = 0;
  std::uint64_t outside = 0;
  std::uint64_t count = 0;
  return geteuid() == 0 && map >> inside >> outside >> count && group >= inside && group - inside < count;
}

std::string run_iproute(const std::string& program, const std::string& commands) {
  if (!in_private_network()) {
    return "links and routes are changed only in a private network";
  }
  const std::filesystem::path batch =
      std::filesystem::temp_directory_path() / ("touchline-links-" + util::to_hex(util::random_bytes(8)));
  std::string problem;
  try {
    util::write_file(batch, commands);
    if (ctl::child_process({{program, "-batch", batch}}).wait() != 0) {
      problem = program + " refused the rules; the kernel may lack a module that they need";
    }
  } catch (const std::exception& error) {
    problem = fmt::format("{}; install iproute2", error.what());
  }
  std::filesystem::remove(batch);
  return problem;
}

std::string set_partitions(const std::vector<partition>& partitions) {
  std::string rules;
  for (const partition& each : partitions) {
    const std::string inside = fmt::format("{{ {} }}", fmt::join(each.inside, ", "));
    const std::string outside =
        each.outside.empty() ? "!= " + inside : fmt::format("{{ {} }}", fmt::join(each.outside, ", "));
    rules += fmt::format("ip saddr {0} ip daddr {1} drop\nip saddr {1} ip daddr {0} drop\n", inside, outside);
  }
  // Dropped on arrival, before addresses are translated back, so that the sender is told nothing.
  return replace_table(
      "touchline_partitions",
      rules.empty() ? ""
                    : fmt::format("chain lose {{\ntype filter hook prerouting priority raw;\n{}}}\n", rules));
}

std::string set_source_addresses(const std::map<gid_t, std::string>& addresses) {
  std::string rules;
  std::string tracked;
  for (const auto& [group, address] : addresses) {
    rules += fmt::format("meta skgid {} ip saddr 127.0.0.1 snat to {}\n", group, address);
    tracked += address + ",";
  }
  // Viewers' connections are left out of connection tracking, which would cost them time. What comes back
  // from a delay line would be tracked afresh.
  return replace_table("touchline_sources",
                       fmt::format("chain untracked {{\ntype filter hook output priority raw;\n"
                                   "ip saddr != {{ {0} }} ip daddr != {{ {0} }} notrack\n}}\n"
                                   "chain delayed {{\ntype filter hook prerouting priority raw;\n"
                                   "iif != lo ip saddr != {{ {0} }} ip daddr != {{ {0} }} notrack\n}}\n"
                                   "chain sources {{\ntype nat hook postrouting priority srcnat;\n{1}}}\n",
                                   tracked, rules));
}

std::string mark_packets_between(const std::map<gid_t, std::string>& addresses) {
  const std::string all = fmt::format("{{ {} }}", fmt::join(addresses | std::views::values, ", "));
  std::string rules;
  for (const auto& [group, address] : addresses) {
    rules += fmt::format("ct state new meta skgid {} ip daddr {} ip daddr != {} ct mark set 1\n", group, all,
                         address);
  }
  // The connection's own route is loopback, whose packets would be too large for any other.
  return replace_table(
      "touchline_distance",
      fmt::format("chain far {{\ntype route hook output priority mangle;\n{}"
                  "ct mark 1 meta mark set 1 tcp flags syn tcp option maxseg size set 1460\n}}\n"
                  "chain arrived {{\ntype filter hook prerouting priority raw;\n"
                  "iif != lo ip saddr {} notrack\n}}\n",
                  rules, all));
}

}  // namespace touchline::local
