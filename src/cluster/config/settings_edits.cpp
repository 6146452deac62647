#include "cluster/config/settings_edits.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>

namespace touchline::cluster {
namespace {

/// Puts the assignment in place of the table's own, or else before the line of that index.
std::string assign(const std::string& text, const toml::table& table, std::string_view key,
                   const std::string& value, std::size_t or_before) {
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  const std::string assignment = fmt::format("{} = {}", key, value);
  if (const toml::node* found = table.get(key)) {
    lines.at(found->source().begin.line - 1) = assignment;
  } else {
    lines.insert(lines.begin() + static_cast<std::ptrdiff_t>(or_before), assignment);
  }
  return absl::StrJoin(lines, "\n");
}

}  // namespace

std::string with_origin_removed(const std::string& text, const settings_file& file, std::string_view origin) {
  const auto found = std::ranges::find(file.nodes, origin, &node_section::name);
  if (found == file.nodes.end() || found->removed) {
    return text;
  }
  const toml::table top = toml::parse(text);
  const auto place = static_cast<std::size_t>(found - file.nodes.begin());
  return assign(text, *top["node"][place].as_table(), "removed", "true", found->line);
}

std::string with_ports(std::string text, std::size_t place, std::uint16_t port, std::uint16_t peer_port) {
  for (const auto& [key, value] : {std::pair("port", port), {"peer_port", peer_port}}) {
    const toml::table top = toml::parse(text);
    const toml::table& node = *top["node"][place].as_table();
    text = assign(text, node, key, std::to_string(value), node.source().begin.line);
  }
  return text;
}

std::string with_origin_rtt(const std::string& text, std::uint32_t rtt_ms) {
  const toml::table top = toml::parse(text);
  const toml::node* version = top.get("version");
  return assign(text, top, "origin_rtt_ms", std::to_string(rtt_ms),
                version == nullptr ? 0 : version->source().begin.line);
}

}  // namespace touchline::cluster
