#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

#include "cluster/config/settings_table.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

[[noreturn]] void refuse(const toml::source_region& where, std::string_view cause) {
  throw std::runtime_error(fmt::format("{}:{}: {}", where.path ? *where.path : "", where.begin.line, cause));
}

// Each `take` returns what it wanted, if the value is something else.

std::string take(const toml::node& value, std::string& into) {
  into = value.value_or("");
  return value.is_string() ? "" : "text in quotes";
}

std::string take(const toml::node& value, bool& into) {
  into = value.value_or(false);
  return value.is_boolean() ? "" : "true or false";
}

std::string take(const toml::node& value, double& into) {
  into = value.value_or(0.0);
  return value.is_number() && std::isfinite(into) ? "" : "a number";
}

template <std::unsigned_integral Number>
std::string take(const toml::node& value, Number& into) {
  const std::int64_t number = value.value_exact<std::int64_t>().value_or(-1);
  into = static_cast<Number>(number);
  return std::in_range<Number>(number)
             ? ""
             : fmt::format("a whole number from 0 to {}", std::numeric_limits<Number>::max());
}

std::string take(const toml::node& value, process_role& into) {
  const auto role = parse_role(value.value_or(std::string_view{}));
  into = role.value_or(into);
  return role ? "" : R"("edge", "origin" or "etcd")";
}

std::string take(const toml::node& value, std::vector<std::string>& into) {
  const toml::array* list = value.as_array();
  if (list == nullptr || !std::all_of(list->begin(), list->end(), std::mem_fn(&toml::node::is_string))) {
    return "a list of texts in quotes";
  }
  for (const toml::node& each : *list) {
    into.emplace_back(each.value_or(""));
  }
  return "";
}

template <class Section, std::size_t Count>
void read_section(const toml::table& table, const std::array<setting<Section>, Count>& declared,
                  std::string_view title, Section& into) {
  for (const auto& entry : table) {
    const std::string_view key = entry.first.str();
    const toml::node& value = entry.second;
    const auto found = std::ranges::find(declared, key, &setting<Section>::key);
    if (found == declared.end()) {
      std::array<std::string_view, Count> keys;
      std::ranges::transform(declared, keys.begin(), &setting<Section>::key);
      refuse(entry.first.source(), fmt::format("there is no setting '{}' {}; the settings there are {}", key,
                                               title, fmt::join(keys, ", ")));
    }
    const std::string wanted =
        std::visit([&](auto member) { return take(value, into.*member); }, found->member);
    if (!wanted.empty()) {
      refuse(value.source(), fmt::format("'{}' must be {}", key, wanted));
    }
  }
  for (const setting<Section>& each : declared) {
    if (each.required && !table.contains(each.key)) {
      refuse(table.source(), fmt::format("'{}' is missing {}; add it", each.key, title));
    }
  }
}

/// Reads and removes the sections called [[key]]. `next_id` gives each its place.
template <class Section, std::size_t Count, class Counter>
std::vector<Section> take_sections(toml::table& top, std::string_view key,
                                   const std::array<setting<Section>, Count>& declared, Counter next_id) {
  std::vector<Section> sections;
  const toml::node* found = top.get(key);
  if (found == nullptr) {
    return sections;
  }
  if (!found->is_array_of_tables()) {
    refuse(found->source(), fmt::format("begin each {0} with a line [[{0}]], in double brackets", key));
  }
  const std::string title = fmt::format("in this [[{}]]", key);
  for (const toml::node& each : *found->as_array()) {
    Section& section = sections.emplace_back();
    read_section(*each.as_table(), declared, title, section);
    section.line = each.source().begin.line;
    const std::uint32_t place = next_id(section);
    if (each.as_table()->contains("id") && section.id != place) {
      refuse(each.source(),
             fmt::format("'{}' has id {} but stands in place {}. Stored data refers to places, "
                         "so keep every [[{}]] where it was and add new ones at the end",
                         section.name, section.id, place, key));
    }
    section.id = place;
  }
  top.erase(key);
  return sections;
}

/// One [cdn], which names none while it has no url, or any number of [[cdn]].
std::vector<cdn_settings> take_cdns(toml::table& top) {
  std::vector<cdn_settings> cdns;
  if (const toml::table* only = top["cdn"].as_table()) {
    read_section(*only, cdn_table, "in [cdn]", cdns.emplace_back());
    cdns.resize(cdns.front().url.empty() ? 0 : 1);
  } else if (top["cdn"].is_array_of_tables()) {
    for (const toml::node& each : *top["cdn"].as_array()) {
      read_section(*each.as_table(), cdn_table, "in this [[cdn]]", cdns.emplace_back());
    }
  } else {
    return cdns;
  }
  top.erase("cdn");
  return cdns;
}

toml::table parse_toml(std::string_view text, const std::filesystem::path& path) {
  try {
    return toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    refuse(error.source(), error.description());
  }
}

}  // namespace

settings_file parse_settings_file(std::string_view text, const std::filesystem::path& path) {
  toml::table top = parse_toml(text, path);
  if (top["version"].value_or(settings_version) != settings_version) {
    refuse(top.get("version")->source(),
           fmt::format("this program reads settings of version {} only; upgrade it", settings_version));
  }
  settings_file file;
  file.path = std::filesystem::absolute(path).lexically_normal();
  file.sites =
      take_sections(top, "site", site_settings, [count = 0U](const auto&) mutable { return count++; });
  file.nodes = take_sections(top, "node", node_settings_table,
                             [members = 0U, others = 0U](const node_section& node) mutable {
                               return node.role == process_role::etcd ? members++ : others++;
                             });
  if (const toml::table* sign_in = top["sign_in"].as_table()) {
    read_section(*sign_in, sign_in_table, "in [sign_in]", file.sign_in);
    top.erase("sign_in");
  }
  if (const toml::table* key_service = top["key_service"].as_table()) {
    read_section(*key_service, key_service_table, "in [key_service]", file.key_service);
    top.erase("key_service");
  }
  if (const toml::table* geo = top["geo"].as_table()) {
    read_section(*geo, geo_table, "in [geo]", file.geo);
    top.erase("geo");
  }
  file.cdns = take_cdns(top);
  if (const toml::table* archive = top["archive"].as_table()) {
    read_section(*archive, archive_table, "in [archive]", file.archive);
    top.erase("archive");
  }
  if (const toml::table* etcd = top["etcd"].as_table()) {
    read_section(*etcd, etcd_settings, "in [etcd]", file.etcd);
    top.erase("etcd");
  }
  read_section(top, top_settings,
               "at the top of the file, beside [sign_in], [geo], [key_service], [cdn], [archive], [etcd], "
               "[[site]] and [[node]]",
               file);
  check_settings_file(file);
  return file;
}

settings_file read_settings_file(const std::filesystem::path& path) {
  return parse_settings_file(util::read_file(path), path);
}

}  // namespace touchline::cluster
