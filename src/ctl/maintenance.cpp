#include "ctl/maintenance.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <thread>

#include "cluster/map_json.h"
#include "ctl/operator_client.h"
#include "ctl/progress.h"
#include "ctl/rotation_checks.h"
#include "io/port_probe.h"

namespace touchline::ctl {
namespace {

constexpr std::chrono::milliseconds poll_period{250};
constexpr millis request_timeout_ms = 4000;
/// Nodes look at their keys once a second.
constexpr millis keys_reload_ms = 3000;

bool is_site(const util::json& map, const std::string& name) {
  return std::ranges::any_of(map.at("sites"),
                             [&](const util::json& site) { return site.at("name") == name; });
}

/// The query that keeps a change, if it is delayed, from undoing one that is made after that epoch's map.
std::string following(std::uint64_t epoch) {
  return fmt::format("?after={}", epoch);
}

std::string health_blocker(const std::string& name, const std::string& url, std::string_view target,
                           const http::http_client_options& client) {
  const http::fetched health = http::fetch(url, {.target = target, .timeout_ms = request_timeout_ms}, client);
  return health.status == 200 ? "" : fmt::format("{} is not healthy ({})", name, health.body);
}

http::http_client_options etcd_client(const cluster_file& file, const std::string& member) {
  const cluster::etcd_access etcd = cluster::load_node_settings(file.settings_file, member).etcd;
  return {http::make_tls_client(etcd.ca_file, etcd.certificate_file, etcd.key_file)};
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

util::json maintenance::ask(std::string_view verb, const std::string& target, std::string_view body) {
  util::json answer;
  const auto request = [&] { answer = request_cluster(origins_, verb, target, body); };
  answered_ ? persist(request) : request();
  answered_ = true;
  return answer;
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

std::string maintenance::unheard_blocker(const std::string& machine) {
  const util::json entry = entries({machine}).at(0);
  if (io::refuses_connections(http::endpoint_of(entry.at("url").get<std::string>()),
                              std::chrono::milliseconds(request_timeout_ms))) {
    return "";  // it has stopped already
  }
  if (entry.value("silent", false)) {
    throw std::runtime_error(fmt::format(
        "{} is out of service, but the origins cannot hear it, so it may have deliveries to store. If it is "
        "running, mend its links and run this again. To stop or remove it gives them up",
        machine));
  }
  return fmt::format("the origins cannot tell whether {} has deliveries to store", machine);
}

std::string maintenance::drain_blocker(const name_list& machines, silent_machines silent,
                                       std::uint64_t& viewers) {
  const util::json status = ask("GET", "/v1/status");
  std::map<std::string, util::json> left_at;
  for (const util::json& site : status.at("sites")) {
    for (const util::json& name : site.at("drained")) {
      left_at[name] = {{"viewers", 0}};
    }
    for (const util::json& machine : site.value("draining", util::json::array())) {
      left_at[machine.at("name")] = machine;
    }
  }
  viewers = 0;
  for (const std::string& name : machines) {
    util::json& left = left_at[name];
    if (left["viewers"].is_null()) {
      if (is_removed(name)) {
        continue;
      }
      return fmt::format("the origins cannot tell whether {} has viewers", name);
    }
    if (left.value("silent", false) && silent == silent_machines::awaited) {
      if (std::string blocker = unheard_blocker(name); !blocker.empty()) {
        return blocker;
      }
    }
    // Viewers who stay go on adding to them.
    if (left["viewers"] == 0 && left.value("holds_deliveries", false)) {
      return fmt::format("{} has deliveries to store, which takes about 10 s unless its links are down",
                         name);
    }
    viewers += left["viewers"].get<std::uint64_t>();
  }
  return "";
}

std::vector<util::json> maintenance::await_moves(const name_list& machines, silent_machines silent) {
  std::vector<util::json> keeping;
  await([&] {
    keeping = entries(machines);
    std::erase_if(keeping, [&](const util::json& entry) {
      return entry.at("shards") == 0 || (silent == silent_machines::left && entry.value("silent", false));
    });
    const auto moving =
        std::ranges::find_if(keeping, [](const util::json& entry) { return !entry.contains("stranded"); });
    return moving == keeping.end()
               ? ""
               : fmt::format("{} still keeps {} shards", moving->at("name").get<std::string>(),
                             moving->at("shards").get<int>());
  });
  return keeping;
}

void maintenance::await_handover(const name_list& machines, silent_machines silent) {
  if (const std::vector<util::json> stranded = await_moves(machines, silent); !stranded.empty()) {
    throw std::runtime_error(fmt::format(
        "{} is out of service, but its shards have nowhere to go without {}. Start, drain or remove what is "
        "down, and run this again",
        stranded.front().at("name").get<std::string>(), fmt::join(machines_in_state("dead"), ", ")));
  }
}

void maintenance::await_whole_shards() {
  await([&] {
    const int count = ask("GET", "/v1/cluster").value("short_shards", 0);
    return count == 0 ? "" : fmt::format("{} shards are still short of replicas", count);
  });
}

std::uint64_t maintenance::drain(const name_list& names, silent_machines silent) {
  const name_list leaving = machines(names);
  if (std::ranges::all_of(machines_in_state("active"),
                          [&](const std::string& name) { return std::ranges::count(leaving, name) > 0; })) {
    throw std::runtime_error(
        "No active machine would be left, so none was drained. Add or undrain another first");
  }
  // An autoscaler may add an edge to a site meanwhile, in place of one that it sees being drained.
  for (name_list awaited = leaving;; awaited = machines(names)) {
    send_command(names, "drain");
    await_handover(awaited, silent);
    const std::uint64_t viewers = await_viewers(awaited, silent);
    if (std::ranges::all_of(machines(names),
                            [&](const std::string& name) { return std::ranges::count(awaited, name) > 0; })) {
      return viewers;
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

std::uint64_t maintenance::drain_for_restart(name_list& machines) {
  const util::json map = ask("GET", "/v1/cluster");
  for (const util::json& node : map.at("nodes")) {
    if (node.at("state") != "active") {
      std::erase(machines, node.at("name").get<std::string>());
    }
  }
  drained_epoch_ = map.at("epoch");
  try {
    std::erase_if(machines,
                  [&](const std::string& name) { return !send_unless_overtaken(name, "drain-for-restart"); });
  } catch (const refusal& refused) {
    if (refused.status != 404) {
      throw;
    }
    send_command(machines, "drain");                         // origins of 0.4.0 know no other kind
    drained_epoch_ = ask("GET", "/v1/cluster").at("epoch");  // its undoing must follow it
  }
  name_list needed;
  for (const util::json& entry : await_moves(machines, silent_machines::awaited)) {
    if (entry.at("stranded") == "needed") {
      std::erase(machines, needed.emplace_back(entry.at("name")));
    }
  }
  if (!needed.empty()) {
    undo_drain(needed);
  }
  return await_viewers(machines, silent_machines::awaited);
}

std::uint64_t maintenance::await_viewers(const name_list& machines, silent_machines silent) {
  std::uint64_t viewers = 0;
  poll_until_clear(limits_.for_viewers_ms, [&] {
    const std::string blocker = drain_blocker(machines, silent, viewers);
    return blocker.empty() && viewers > 0 ? fmt::format("{} viewers have yet to move", viewers) : blocker;
  });
  await([&] { return drain_blocker(machines, silent, viewers); });
  return viewers;
}

void maintenance::require_keys(const util::json& entry, std::uint32_t generation) const {
  const std::string blocker = poll_until_clear(keys_reload_ms, [&] {
    return has_older_keys(file_, entry.at("url"), generation)
               ? fmt::format(
                     "{} has missed a rotation of the keys; copy its host's keys folder to it, then run this "
                     "again",
                     entry.at("name").get<std::string>())
               : "";
  });
  if (!blocker.empty()) {
    throw std::runtime_error(blocker);
  }
}

name_list maintenance::undo_drain(const name_list& machines) {
  await_health(machines);
  name_list returning = machines;
  std::erase_if(returning, [&](const std::string& name) { return !send_unless_overtaken(name, "undrain"); });
  await_service(returning);
  return returning;
}

void maintenance::undrain(const name_list& names) {
  const name_list returning = machines(names);
  name_list linked;  // one that is barred can become healthy only once it has been released
  for (const util::json& entry : entries(returning)) {
    if (!entry.value("barred", false)) {
      linked.push_back(entry.at("name"));
    }
  }
  await_health(linked);
  send_command(names, "undrain");
  await_service(returning);
}

void maintenance::await_all_in_service() {
  name_list expected = machines_in_state("dead");  // as a new one is until it starts
  await_health(expected);
  std::ranges::copy(machines_in_state("active"), std::back_inserter(expected));
  await_service(expected);
}

void maintenance::await_added(name_list edges) {
  await_health(edges);
  for (const std::string& drained : machines_in_state("draining")) {
    std::erase(edges, drained);
  }
  await_service(edges);
}

void maintenance::await_health(const name_list& machines) {
  const std::uint32_t generation = ask("GET", "/v1/status").at("network").value("keys_generation", 0U);
  for (const util::json& entry : entries(machines)) {
    if (entry.at("state") != "removed") {
      await([&] {
        const std::string blocker =
            health_blocker(entry.at("name"), entry.at("url"), "/healthz", client_options_for(file_));
        require_keys(entry, generation);
        return blocker.empty() || is_removed(entry.at("name")) ? "" : blocker;
      });
    }
  }
}

void maintenance::await_service(const name_list& machines) {
  await([&] {
    for (const util::json& entry : entries(machines)) {
      if (entry.at("state") != "active" && entry.at("state") != "removed") {
        return fmt::format("{} is not active", entry.at("name").get<std::string>());
      }
    }
    return std::string();
  });
  await_whole_shards();
  await_health(machines);  // a handover may have gone on without waiting for their copies
}

std::uint64_t maintenance::remove(const name_list& names) {
  const name_list leaving = machines(names);
  name_list in_use;
  for (const util::json& entry : entries(leaving)) {
    if (entry.at("state") != "removed") {
      in_use.push_back(entry.at("name"));
    }
  }
  const std::uint64_t viewers = drain(in_use, silent_machines::left);
  send_command(names, "remove");
  note_removed_nodes(file_);
  await_handover(leaving, silent_machines::awaited);
  return viewers;
}

cluster::cluster_map maintenance::roster() {
  return cluster::roster_from_json(ask("GET", "/v1/cluster")).value_or(cluster::cluster_map());
}

name_list maintenance::publish(const cluster::cluster_map& roster) {
  const util::json map = ask("GET", "/v1/cluster");
  const std::size_t known = map.at("nodes").size();
  const auto is_of_regions = [&](const cluster::node_entry& node) { return !node.region().empty(); };
  if (!map.contains("origin_rtt_ms") &&
      (roster.origin_rtt_ms() > 0 || std::ranges::any_of(roster.nodes(), is_of_regions) ||
       std::any_of(roster.nodes().begin() + std::min<int>(static_cast<int>(known), roster.nodes_size()),
                   roster.nodes().end(), [](const auto& node) { return node.role() == cluster::origin; }))) {
    throw std::runtime_error(
        "these origins know nothing of regions or of new origins; upgrade every node first");
  }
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

/// The origins are asked, since the members' ports may be closed to this machine.
std::string maintenance::etcd_blocker(const name_list& members, const util::json& status, millis within_ms) {
  for (const std::string& name : members) {
    if (!status.contains("etcd")) {  // origins that are about to be upgraded from 0.4.0 do not say
      if (std::string blocker =
              health_blocker(name, file_.node(name).url, "/health", etcd_client(file_, name));
          !blocker.empty()) {
        return fmt::format(
            "{} at {}; origins of 0.4.0 do not report on it, so open that port to this machine", blocker,
            file_.node(name).url);
      }
    } else if (std::ranges::none_of(status.at("etcd"), [&](const util::json& member) {
                 return member.at("name") == name && member.at("state") == "ok" &&
                        member.at("answered_ms_ago") <= within_ms;
               })) {
      return fmt::format("{} does not answer the origins", name);
    }
  }
  return "";
}

void maintenance::await_origin_hosts() {
  await_origin_hosts([this] { return file_.names(process_role::origin); });
}

void maintenance::await_origin_hosts(const std::function<name_list()>& awaited) {
  const auto waited_ms = [began = std::chrono::steady_clock::now()] {
    return (std::chrono::steady_clock::now() - began) / std::chrono::milliseconds(1);
  };
  await([&] { return origin_hosts_blocker(awaited(), waited_ms); });
}

std::string maintenance::origin_hosts_blocker(const name_list& origins,
                                              const std::function<millis()>& waited_ms) {
  const auto is_awaited = [&](const std::string& name) { return std::ranges::count(origins, name) > 0; };
  const name_list listed = file_.names(process_role::origin);
  name_list members = file_.names(process_role::etcd);
  for (std::size_t index = std::min(listed.size(), members.size()); index-- > 0;) {
    if (!is_awaited(listed[index])) {
      members.erase(members.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }
  for (const std::string& name : origins) {
    if (std::string blocker =
            health_blocker(name, file_.node(name).url, "/healthz", client_options_for(file_));
        !blocker.empty()) {
      return blocker;
    }
  }
  // An origin whose disk has failed still answers for the feed, but is no copy of a new segment.
  const util::json status = ask("GET", "/v1/status");
  for (const util::json& origin : status.at("origins")) {
    if (origin.at("state") != "ok" && is_awaited(origin.at("name"))) {
      return fmt::format("{} is not healthy ({})", origin.at("name").get<std::string>(),
                         origin.value("problem", "another origin does not hear it"));
    }
  }
  return etcd_blocker(members, status, waited_ms());
}

}  // namespace touchline::ctl
