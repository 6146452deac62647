// The part of maintenance that takes edges out of service.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <map>

#include "ctl/maintenance.h"
#include "ctl/operator_client.h"
#include "ctl/rotation_checks.h"
#include "io/port_probe.h"

namespace touchline::ctl {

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

std::uint64_t maintenance::await_viewers(const name_list& machines, silent_machines silent) {
  std::uint64_t viewers = 0;
  poll_until_clear(limits_.for_viewers_ms, [&] {
    const std::string blocker = drain_blocker(machines, silent, viewers);
    return blocker.empty() && viewers > 0 ? fmt::format("{} viewers have yet to move", viewers) : blocker;
  });
  await([&] { return drain_blocker(machines, silent, viewers); });
  return viewers;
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

std::uint64_t maintenance::drain_for_restart(name_list& machines) {
  const util::json map = ask("GET", "/v1/cluster");
  for (const util::json& node : map.at("nodes")) {
    if (node.at("state") != "active") {
      std::erase(machines, node.at("name").get<std::string>());
    }
  }
  drained_epoch_ = map.at("epoch");
  std::erase_if(machines,
                [&](const std::string& name) { return !send_unless_overtaken(name, "drain-for-restart"); });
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

}  // namespace touchline::ctl
