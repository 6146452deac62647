#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "cluster/config/settings_table.h"

namespace touchline::cluster {
namespace {

std::string to_toml_value(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string to_toml_value(process_role role) {
  return fmt::format("\"{}\"", to_text(role));
}

std::string to_toml_value(const std::vector<std::string>& texts) {
  std::vector<std::string> quoted;
  quoted.reserve(texts.size());
  for (const std::string& each : texts) {
    quoted.push_back(to_toml_value(each));
  }
  return fmt::format("[{}]", fmt::join(quoted, ", "));
}

template <class Number>
std::string to_toml_value(const Number& number) {
  return fmt::to_string(number);
}

template <class Section>
std::string value_of(const setting<Section>& declared, const Section& section) {
  return std::visit([&](auto member) { return to_toml_value(section.*member); }, declared.member);
}

template <class Section>
bool at_default(const setting<Section>& declared, const Section& section) {
  return value_of(declared, section) == value_of(declared, Section{});
}

template <class Table, class Section>
std::string with_help(const Table& table, const Section& section) {
  std::string text;
  for (const setting<Section>& each : table) {
    const bool commented = at_default(each, section) && each.key != "version";
    text += fmt::format("\n# {}\n{}{} = {}\n", each.help, commented ? "# " : "", each.key,
                        value_of(each, section));
  }
  return text;
}

template <class Table, class Section>
std::string without_defaults(std::string_view title, const Table& table, const Section& section) {
  std::string text = fmt::format("\n[[{}]]\n", title);
  for (const setting<Section>& each : table) {
    if (!at_default(each, section) || each.key == "id") {
      text += fmt::format("{} = {}\n", each.key, value_of(each, section));
    }
  }
  return text;
}

template <class Section, std::size_t Count>
std::string reference(std::string_view title, const std::array<setting<Section>, Count>& table) {
  std::string text = fmt::format("## {}\n\n| Key | Default | Unit | Meaning |\n|---|---|---|---|\n", title);
  for (const setting<Section>& each : table) {
    std::string usual = each.required ? "required" : fmt::format("`{}`", value_of(each, Section{}));
    text += fmt::format("| `{}` | {} | {} | {} |\n", each.key, each.key == "id" ? "its place" : usual,
                        each.unit, each.help);
  }
  return text;
}

std::string cdn_sections(const std::vector<cdn_settings>& cdns) {
  if (cdns.size() <= 1) {
    return "\n[cdn]\n" + with_help(cdn_table, cdns.empty() ? cdn_settings() : cdns.front());
  }
  std::string text;
  for (const cdn_settings& cdn : cdns) {
    text += without_defaults("cdn", cdn_table, cdn);
  }
  return text;
}

}  // namespace

std::string to_toml(const site_section& site) {
  return without_defaults("site", site_settings, site);
}

std::string to_toml(const node_section& node) {
  return without_defaults("node", node_settings_table, node);
}

std::string to_toml(const settings_file& file) {
  std::string text = "# Touchline Edge. Every host has the same copy of this file.\n" +
                     with_help(top_settings, file) + "\n[sign_in]\n" +
                     with_help(sign_in_table, file.sign_in) + "\n[geo]\n" + with_help(geo_table, file.geo) +
                     "\n[key_service]\n" + with_help(key_service_table, file.key_service) +
                     cdn_sections(file.cdns) + "\n[archive]\n" + with_help(archive_table, file.archive) +
                     "\n[etcd]\n" + with_help(etcd_settings, file.etcd) +
                     "\n# Add sites and nodes at the end of the file. Never move or delete one.\n";
  for (const site_section& site : file.sites) {
    text += to_toml(site);
  }
  for (const node_section& node : file.nodes) {
    text += to_toml(node);
  }
  return text;
}

std::string settings_reference() {
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}", reference("The top of the file", top_settings),
                     reference("`[sign_in]`", sign_in_table), reference("`[geo]`", geo_table),
                     reference("`[key_service]`", key_service_table), reference("`[cdn]`", cdn_table),
                     reference("`[archive]`", archive_table), reference("`[etcd]`", etcd_settings),
                     reference("`[[site]]`", site_settings), reference("`[[node]]`", node_settings_table));
}

}  // namespace touchline::cluster
