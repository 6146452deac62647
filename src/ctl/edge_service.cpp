// The part of maintenance that puts edges into service, and waits until they serve.
#include <fmt/format.h>

#include <algorithm>

#include "ctl/maintenance.h"
#include "ctl/operator_client.h"
#include "ctl/rotation_checks.h"

namespace touchline::ctl {
namespace {

/// Nodes look at their keys once a second.
constexpr millis keys_reload_ms = 3000;

}  // namespace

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

void maintenance::await_nodes(const name_list& names, const std::function<void()>& check) const {
  for (const std::string& name : names) {
    await([&] {
      const std::string blocker =
          health_blocker(name, file_.node(name).url, "/healthz", client_options_for(file_));
      if (!blocker.empty()) {
        check();
      }
      return blocker;
    });
  }
}

void maintenance::await_whole_shards() {
  await([&] {
    const int count = ask("GET", "/v1/cluster").value("short_shards", 0);
    return count == 0 ? "" : fmt::format("{} shards are still short of replicas", count);
  });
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

}  // namespace touchline::ctl
