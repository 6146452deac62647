// The part of maintenance that adds, removes and waits for origin machines.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "cluster/config/keys.h"
#include "cluster/config/settings_edits.h"
#include "ctl/cluster_layout.h"
#include "ctl/maintenance.h"
#include "ctl/operator_client.h"
#include "ctl/rotation_checks.h"
#include "util/files.h"

namespace touchline::ctl {
namespace {

/// A new etcd, as after a restore, is founded by the members that the settings still have.
void mark_removed(const std::filesystem::path& settings, const std::string& origin) {
  if (std::filesystem::exists(settings)) {
    const util::file_lock lock = cluster::lock_keys(settings);
    const std::string text = util::read_file(settings);
    const std::string marked =
        cluster::with_origin_removed(text, cluster::parse_settings_file(text, settings), origin);
    static_cast<void>(
        cluster::parse_settings_file(marked, settings));  // it throws rather than spoil the file
    util::write_file(settings, marked);
  }
}

}  // namespace

/// The origins are asked, since the members' ports may be closed to this machine.
std::string maintenance::etcd_blocker(const name_list& members, const util::json& status, millis within_ms) {
  for (const std::string& name : members) {
    if (std::ranges::none_of(status.at("etcd"), [&](const util::json& member) {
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

name_list maintenance::origins_in_state(std::optional<std::string_view> state) {
  const util::json map = ask("GET", "/v1/cluster");
  name_list found;
  for (const util::json& node : map.at("nodes")) {
    if (node.at("role") == "origin" && (!state || node.at("state") == *state)) {
      found.push_back(node.at("name"));
    }
  }
  return found;
}

void maintenance::await_origins(const name_list& names) {
  await([&] {
    const name_list unstarted = origins_in_state("dead");
    const auto late = std::ranges::find_first_of(names, unstarted);
    return late == names.end() ? "" : fmt::format("{} has not started", *late);
  });
  await_origin_hosts([&names] { return names; });
  await_copies([&names] { return names; });
}

void maintenance::await_copies(const std::function<name_list()>& awaited) {
  await([&] {
    file_.operator_token = present_token(file_);
    const name_list behind = lacking_archive(file_, awaited());
    return behind.empty() ? "" : fmt::format("{} does not yet have a copy of all the video", behind.front());
  });
}

void maintenance::remove_origin(const std::string& name, const std::filesystem::path& cluster_json) {
  const name_list listed = file_.names(process_role::origin);
  const auto index = static_cast<std::size_t>(std::ranges::find(listed, name) - listed.begin());
  const name_list machine = index < listed.size() ? file_.origin_machine(index) : name_list{name};
  const auto is_leaving = [&](const node_record& node) { return std::ranges::count(machine, node.name) > 0; };
  std::erase_if(origins_.nodes, is_leaving);

  // An origin that has only just joined may still lack segments of which this one has a copy.
  const util::json status = ask("GET", "/v1/status");
  name_list staying;
  for (const util::json& origin : status.at("origins")) {
    if (origin.at("state") != "down") {
      staying.push_back(origin.at("name"));
    }
  }
  const bool can_supply = std::erase(staying, name) > 0;
  const auto still_staying = [&] {
    for (const std::string& removed : origins_in_state("removed")) {
      std::erase(staying, removed);
    }
    return staying;
  };
  // A lost machine is in no majority, and a new member may be unable to join until it has gone.
  if (can_supply || std::ranges::any_of(status.at("etcd"), [&](const util::json& member) {
        return member.at("name") == machine.back() && member.at("state") == "ok";
      })) {
    await_origin_hosts(still_staying);
  }
  if (can_supply) {
    await_copies(still_staying);
  }
  send_command({name}, "remove");
  await([&] {
    const util::json members = ask("GET", "/v1/status").at("etcd");
    const bool votes = std::ranges::any_of(
        members, [&](const util::json& member) { return member.at("name") == machine.back(); });
    return votes ? fmt::format("{} is still a member of etcd", machine.back()) : "";
  });
  std::erase_if(file_.nodes, is_leaving);
  mark_removed(file_.settings_file, name);
  note_removed_nodes(file_);
  forget_nodes(machine, cluster_json);
  await_origin_hosts(still_staying);
}

}  // namespace touchline::ctl
