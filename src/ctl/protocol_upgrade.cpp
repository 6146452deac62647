#include "ctl/protocol_upgrade.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <mutex>

#include "rpc/protocol.h"
#include "util/in_parallel.h"

namespace touchline::ctl {
namespace {

constexpr std::size_t restarts_at_once = 64;
/// For so long, an origin may still list a node that it refused before that node was restarted.
constexpr std::chrono::seconds refusals_last{22};

/// Releases up to 0.7.0 do not say.
int protocol_in(const util::json& status) {
  return status.value("protocol", 1);
}

std::string protocol_problem_in(const util::json& status) {
  for (const std::string problem : status.at("problems")) {
    if (problem.find("speaks protocol") != std::string::npos) {
      return problem;
    }
  }
  return "some nodes came back with another protocol";
}

/// A match whose video has stalled may go on at any moment.
name_list live_matches(const util::json& status) {
  name_list names;
  for (const util::json& match : status.at("matches")) {
    if (match.at("state") != "waiting" && match.at("state") != "ended") {
      names.push_back(match.at("name"));
    }
  }
  return names;
}

}  // namespace

bool needs_protocol_upgrade(const util::json& status) {
  if (protocol_in(status) > rpc::protocol_number) {
    throw std::runtime_error(fmt::format(
        "the cluster speaks protocol {}, and this program only {}; install the cluster's release here",
        protocol_in(status), rpc::protocol_number));
  }
  return protocol_in(status) < rpc::protocol_number || status.value("nodes_of_other_protocols", 0) > 0;
}

name_list protocol_upgrade::run(maintenance& cluster, const cluster_file& file) const {
  if (const name_list live = live_matches(cluster.status()); !live.empty() && !during_matches) {
    throw std::runtime_error(
        fmt::format("nothing was restarted: some nodes do not speak protocol {}, so all must stop together, "
                    "and that would "
                    "interrupt {}. Wait for the end, or add --force",
                    rpc::protocol_number, fmt::join(live, ", ")));
  }
  name_list active = cluster.machines_in_state("active");
  name_list nodes = file.names(process_role::origin);
  for (const char* state : {"active", "draining", "dead"}) {
    std::ranges::copy(cluster.machines_in_state(state), std::back_inserter(nodes));
  }
  report(fmt::format("restarting all nodes together, for protocol {}", rpc::protocol_number));
  std::mutex lock;
  name_list left_out;
  // An etcd member may share its service with an origin, so the two are not restarted at the same moment.
  for (const name_list& names : {file.names(process_role::etcd), nodes}) {
    util::in_parallel(names.size(), std::min(names.size(), restarts_at_once), [&](std::size_t index) {
      try {
        restart(names[index]);
      } catch (const std::runtime_error& error) {  // the others must go on, or the cluster would stay split
        const std::scoped_lock held(lock);
        report(fmt::format("{} was left out: {}", names[index], error.what()));
        left_out.push_back(names[index]);
      }
    });
  }
  cluster.pass_over(left_out);
  const auto require_upgrade = [&, restarted = std::chrono::steady_clock::now()] {
    const util::json status = cluster.status();
    if (protocol_in(status) != rpc::protocol_number) {
      throw std::runtime_error(
          fmt::format("{} came back with protocol {}; install this release on every host, and run this again",
                      status.value("seen_by", "an origin"), protocol_in(status)));
    }
    if (std::chrono::steady_clock::now() - restarted >= refusals_last &&
        status.value("nodes_of_other_protocols", 0U) > left_out.size()) {
      throw std::runtime_error(protocol_problem_in(status));
    }
  };
  require_upgrade();
  const auto was_left_out = [&](const std::string& name) { return std::ranges::count(left_out, name) > 0; };
  std::erase_if(active, was_left_out);
  name_list awaited = file.names(process_role::origin);
  std::erase_if(awaited, was_left_out);
  std::ranges::copy(active, std::back_inserter(awaited));
  cluster.await_nodes(awaited, require_upgrade);
  cluster.await_added(active);
  if (left_out.empty()) {
    cluster.await_origin_hosts();
  }
  std::ranges::sort(left_out);
  return left_out;
}

}  // namespace touchline::ctl
