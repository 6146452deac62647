#include "cluster/config/removed_nodes.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "cluster/config/host_keys.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

namespace fs = std::filesystem;

using names_and_hosts = std::set<std::pair<std::string, std::string>>;

names_and_hosts read_list(const fs::path& folder) {
  std::ifstream listed(folder / removed_nodes_file);
  names_and_hosts removed;
  for (std::string name, host; listed >> name >> host;) {
    removed.emplace(name, host);
  }
  return removed;
}

std::string to_lines(const names_and_hosts& removed) {
  std::string lines;
  for (const auto& [name, host] : removed) {
    lines += fmt::format("{} {}\n", name, host);
  }
  return lines;
}

std::vector<std::string> names_in(const names_and_hosts& removed, const settings_file& file) {
  std::vector<std::string> names;
  for (const node_section& node : file.nodes) {
    if (removed.contains({node.name, node.host})) {
      names.push_back(node.name);
    }
  }
  return names;
}

}  // namespace

void add_removed_nodes(const settings_file& file, const std::vector<std::string>& names) {
  if (names.empty() || !fs::exists(host_keys_folder(file))) {
    return;
  }
  names_and_hosts removed = read_list(file.path.parent_path());
  for (const node_section& node : file.nodes) {
    if (std::ranges::count(names, node.name) > 0) {
      removed.emplace(node.name, node.host);
    }
  }
  util::write_file(file.resolve(removed_nodes_file), to_lines(removed));
}

std::vector<std::string> removed_nodes(const settings_file& file) {
  return names_in(read_list(file.path.parent_path()), file);
}

std::vector<std::string> removed_from_host(const settings_file& file) {
  return names_in(read_list(file.resolve(file.keys_dir)), file);
}

std::string removed_lines_of(const settings_file& file, const std::string& host) {
  names_and_hosts removed = read_list(file.path.parent_path());
  std::erase_if(removed, [&](const auto& each) { return each.second != host; });
  return to_lines(removed);
}

std::vector<node_section> nodes_in_service(const settings_file& file) {
  const names_and_hosts removed = read_list(file.path.parent_path());
  const auto is_gone = [&](const node_section* node) {
    return node != nullptr && (node->removed || removed.contains({node->name, node->host}));
  };
  std::vector<node_section> nodes;
  std::ranges::copy_if(file.nodes, std::back_inserter(nodes), [&](const node_section& node) {
    return !is_gone(&node) && !is_gone(file.partner_of(node));
  });
  return nodes;
}

}  // namespace touchline::cluster
