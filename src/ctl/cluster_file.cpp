#include "ctl/cluster_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <jwt/jwt.hpp>

#include "util/files.h"
#include "util/json.h"

namespace touchline::ctl {
namespace {

using util::json;

template <class Predicate>
std::vector<std::string> collect(const std::vector<node_record>& nodes, std::string node_record::* field,
                                 Predicate wanted) {
  std::vector<std::string> found;
  for (const node_record& node : nodes) {
    if (wanted(node)) {
      found.push_back(node.*field);
    }
  }
  return found;
}

node_record parse_node(const json& entry) {
  const auto role = cluster::parse_role(entry.at("role").get<std::string>());
  if (!role) {
    throw std::invalid_argument("a role must be edge, origin or etcd");
  }
  return {entry.at("name"),
          *role,
          entry.value("site", ""),
          entry.at("url"),
          entry.value("host", ""),
          entry.value("pid", 0),
          entry.value("data_dir", ""),
          entry.value("argv", std::vector<std::string>{})};
}

cluster_file parse_cluster(const json& stored) {
  cluster_file file{stored.at("publisher_token"),      stored.at("operator_token"),
                    stored.value("monitor_token", ""), stored.at("member_secret"),
                    stored.value("settings_file", ""), stored.value("ca_file", "")};
  for (const json& site : stored.value("sites", json::array())) {
    file.sites.push_back({site.at("name"), site.at("x"), site.at("y")});
  }
  for (const json& entry : stored.at("nodes")) {
    file.nodes.push_back(parse_node(entry));
  }
  return file;
}

}  // namespace

const node_record& cluster_file::node(std::string_view name) const {
  const auto found = std::ranges::find(nodes, name, &node_record::name);
  if (found == nodes.end()) {
    throw std::runtime_error(fmt::format("the cluster has no node called '{}'", name));
  }
  return *found;
}

std::vector<std::string> cluster_file::names(process_role role) const {
  return collect(nodes, &node_record::name, [role](const node_record& each) { return each.role == role; });
}

std::vector<std::string> cluster_file::urls(process_role role) const {
  return collect(nodes, &node_record::url, [role](const node_record& each) { return each.role == role; });
}

std::vector<std::string> cluster_file::machines_of(std::string_view site) const {
  return collect(nodes, &node_record::name, [site](const node_record& each) { return each.site == site; });
}

std::vector<std::string> cluster_file::origin_machine(std::size_t index) const {
  std::vector<std::string> processes{names(process_role::origin).at(index)};
  if (const auto members = names(process_role::etcd); index < members.size()) {
    processes.push_back(members[index]);
  }
  return processes;
}

std::filesystem::path cluster_json_at(const std::filesystem::path& path) {
  return std::filesystem::is_directory(path) ? path / "cluster.json" : path;
}

cluster_file read_cluster_file(const std::filesystem::path& path) {
  const std::string file = cluster_json_at(path);
  if (!std::filesystem::exists(file)) {
    throw std::runtime_error(
        fmt::format("there is no {}; 'touchline up' and 'touchline init' write one in their --dir", file));
  }
  const std::string text = util::read_file(file);
  try {
    cluster_file cluster = parse_cluster(json::parse(text));
    const std::filesystem::path folder = std::filesystem::absolute(file).lexically_normal().parent_path();
    cluster.read_from = file;
    if (!cluster.ca_file.empty()) {
      cluster.ca_file = folder / cluster.ca_file;
    }
    if (const auto beside = folder / std::filesystem::path(cluster.settings_file).filename();
        std::filesystem::is_regular_file(beside)) {
      cluster.settings_file = beside;
    }
    return cluster;
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{} is not a cluster.json: {}", file, error.what()));
  }
}

void write_cluster_file(const std::filesystem::path& path, const cluster_file& contents) {
  // So that the folder can be moved or copied, unless its nodes run from it.
  const std::filesystem::path within =
      std::filesystem::path(contents.ca_file)
          .lexically_relative(std::filesystem::absolute(path).lexically_normal().parent_path());
  const bool is_within = !within.empty() && *within.begin() != ".." &&
                         std::ranges::none_of(contents.nodes, std::identity(), &node_record::pid);
  json stored{{"publisher_token", contents.publisher_token},
              {"operator_token", contents.operator_token},
              {"monitor_token", contents.monitor_token},
              {"member_secret", contents.member_secret},
              {"settings_file", contents.settings_file},
              {"ca_file", is_within ? within.string() : contents.ca_file}};
  for (const site_record& site : contents.sites) {
    stored["sites"].push_back({{"name", site.name}, {"x", site.x}, {"y", site.y}});
  }
  for (const node_record& node : contents.nodes) {
    stored["nodes"].push_back({{"name", node.name},
                               {"role", to_text(node.role)},
                               {"site", node.site},
                               {"url", node.url},
                               {"host", node.host},
                               {"pid", node.pid},
                               {"data_dir", node.data_dir},
                               {"argv", node.argv}});
  }
  util::write_file(path, stored.dump(1) + "\n");
}

std::string mint_member_token(const std::string& member_secret, const std::string& subject,
                              millis lifetime_ms) {
  jwt::jwt_object token{jwt::params::algorithm("HS256"), jwt::params::secret(member_secret)};
  token.add_claim("sub", subject);
  token.add_claim("exp", std::chrono::system_clock::now() + std::chrono::milliseconds(lifetime_ms));
  return token.signature();
}

}  // namespace touchline::ctl
