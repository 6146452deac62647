#include "ctl/maintenance.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "cluster/map_json.h"
#include "ctl/operator_client.h"
#include "ctl/progress.h"

namespace touchline::ctl {
namespace {

constexpr std::chrono::milliseconds poll_period{250};

bool is_site(const util::json& map, const std::string& name) {
  return std::ranges::any_of(map.at("sites"),
                             [&](const util::json& site) { return site.at("name") == name; });
}

/// The query that keeps a change, if it is delayed, from undoing one that is made after that epoch's map.
std::string following(std::uint64_t epoch) {
  return fmt::format("?after={}", epoch);
}

}  // namespace

maintenance::maintenance(cluster_file file, maintenance_limits limits)
    : file_(std::move(file)), origins_(origins_of(file_)), limits_(limits) {}

std::string maintenance::poll_until_clear(millis limit_ms, const std::function<std::string()>& blocker) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(limit_ms);
  for (progress shown;; std::this_thread::sleep_for(poll_period)) {
    try {
      std::string found = blocker();
      if (found.empty() || std::chrono::steady_clock::now() >= deadline) {
        return found;
      }
      shown.report("Waiting: " + found);
    } catch (const no_answer&) {  // as during an election
      if (std::chrono::steady_clock::now() >= deadline) {
        throw;
      }
      shown.report("Waiting: no origin answers");
    }
  }
}

void maintenance::await(const std::function<std::string()>& blocker) const {
  if (const std::string found = poll_until_clear(limits_.timeout_ms, blocker); !found.empty()) {
    throw std::runtime_error(fmt::format("after {} s, {}; see 'touchline status', then run this again",
                                         limits_.timeout_ms / 1000, found));
  }
}

void maintenance::persist(const std::function<void()>& request) const {
  await([&] {
    request();
    return "";
  });
}

std::string maintenance::health_blocker(const std::string& name, const std::string& url,
                                        std::string_view target, const http::http_client_options& client) {
  const http::fetched health = http::fetch(url, {.target = target, .timeout_ms = request_timeout_ms}, client);
  return health.status == 200 ? "" : fmt::format("{} is not healthy ({})", name, health.body);
}

util::json maintenance::ask(std::string_view verb, const std::string& target, std::string_view body) {
  util::json answer;
  const auto request = [&] { answer = request_cluster(origins_, verb, target, body); };
  answered_ ? persist(request) : request();
  answered_ = true;
  return answer;
}

void maintenance::pass_over(const name_list& origins) {
  std::erase_if(origins_.nodes,
                [&](const node_record& node) { return std::ranges::count(origins, node.name) > 0; });
}

bool maintenance::is_removed(const std::string& machine) {
  return entries({machine}).at(0).at("state") == "removed";
}

name_list maintenance::machines(const name_list& names) {
  const util::json map = ask("GET", "/v1/cluster");
  name_list found;
  for (const std::string& name : names) {
    const std::size_t before = found.size();
    for (const util::json& node : map.at("nodes")) {
      if (node.at("role") == "edge" &&
          (node.at("name") == name || (node.at("site") == name && node.at("state") != "removed"))) {
        found.push_back(node.at("name"));
      }
    }
    if (found.size() == before && !is_site(map, name)) {
      throw std::runtime_error(
          std::ranges::count(file_.names(process_role::origin), name) > 0
              ? fmt::format("{} is an origin, which needs no draining; stop one at a time, or remove it",
                            name)
              : fmt::format("the cluster has no edge machine or site called '{}'; see 'touchline status'",
                            name));
    }
  }
  return found;
}

name_list maintenance::machines_in_state(std::string_view state) {
  const util::json map = ask("GET", "/v1/cluster");
  name_list found;
  for (const util::json& node : map.at("nodes")) {
    if (node.at("role") == "edge" && node.at("state") == state) {
      found.push_back(node.at("name"));
    }
  }
  return found;
}

std::vector<util::json> maintenance::entries(const name_list& machines) {
  const util::json map = ask("GET", "/v1/cluster");
  std::vector<util::json> found;
  std::ranges::copy_if(map.at("nodes"), std::back_inserter(found), [&](const util::json& node) {
    return std::ranges::find(machines, node.at("name").get<std::string>()) != machines.end();
  });
  return found;
}

void maintenance::send_command(const name_list& names, std::string_view what) {
  const util::json map = ask("GET", "/v1/cluster");
  for (const std::string& name : names) {
    const auto is_in_use = [&](const util::json& node) {
      return (node.at("name") == name || node.value("site", util::json()) == name) &&
             node.at("state") != "removed";
    };
    if (what != "remove" && std::ranges::none_of(map.at("nodes"), is_in_use)) {
      throw std::runtime_error(fmt::format("{} has been removed for good, so nothing was changed", name));
    }
  }
  for (auto name = names.begin(); name != names.end(); ++name) {
    try {
      ask("POST", fmt::format("/v1/cluster/{}/{}/{}{}", is_site(map, *name) ? "sites" : "machines", *name,
                              what, following(map.at("epoch"))));
    } catch (const std::runtime_error& error) {
      if (name == names.begin()) {
        throw;
      }
      throw std::runtime_error(
          fmt::format("{}\nThe {} of {} stands.", error.what(), what, fmt::join(names.begin(), name, ", ")));
    }
  }
}

bool maintenance::send_unless_overtaken(const std::string& machine, std::string_view what) {
  try {
    ask("POST", fmt::format("/v1/cluster/machines/{}/{}{}", machine, what, following(drained_epoch_)));
    return true;
  } catch (const refusal& refused) {
    if (refused.status != 409) {
      throw;
    }
    return false;
  }
}

cluster::cluster_map maintenance::roster() {
  return cluster::roster_from_json(ask("GET", "/v1/cluster")).value_or(cluster::cluster_map());
}

name_list maintenance::publish(const cluster::cluster_map& roster) {
  const util::json map = ask("GET", "/v1/cluster");
  const std::size_t known = map.at("nodes").size();
  for (int id = 0; id < std::min(static_cast<int>(known), roster.nodes_size()); ++id) {
    const util::json& node = map.at("nodes").at(id);
    if (node.at("state") == "active" && node.at("peer_address") != roster.nodes(id).peer_address() &&
        node.at("url") != roster.nodes(id).public_url() && node.at("name") == roster.nodes(id).name() &&
        health_blocker(node.at("name"), node.at("url"), "/healthz", client_options_for(file_)).empty()) {
      throw std::runtime_error(
          fmt::format("these settings would move {}, which is serving at {}. Drain or stop it first, or use "
                      "the newest copy of the settings",
                      roster.nodes(id).name(), node.at("url").get<std::string>()));
    }
  }
  ask("PUT", "/v1/cluster/roster" + following(map.at("epoch")), util::dump(cluster::to_json(roster)));
  name_list added;
  for (auto id = static_cast<int>(known); id < roster.nodes_size(); ++id) {
    if (roster.nodes(id).role() == cluster::edge) {
      added.push_back(roster.nodes(id).name());
    }
  }
  return added;
}

}  // namespace touchline::ctl
