#include "rehearsal/name_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <stdexcept>

#include "overlay/input/picture_choices.h"

namespace touchline::rehearsal {
namespace {

template <class Index>
Index index_of(const google::protobuf::RepeatedPtrField<std::string>& names) {
  Index places;
  for (const std::string& name : names) {
    places.emplace(name, places.size());
  }
  return places;
}

std::optional<std::uint32_t> place_in(const auto& places, std::string_view name) {
  const auto found = places.find(absl::string_view(name.data(), name.size()));
  return found == places.end() ? std::nullopt : std::optional(found->second);
}

double distance(const ctl::site_record& from, const ctl::site_record& to) {
  return std::hypot(to.x - from.x, to.y - from.y);
}

std::vector<site_id> nearest_first(const std::vector<ctl::site_record>& sites, site_id from) {
  std::vector<site_id> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](site_id to) {
    return std::pair(to == from ? -1 : distance(sites[from], sites[to]), to);
  });
  return order;
}

}  // namespace

name_table::name_table(ctl::cluster_file file, model::catalogue choices)
    : file_(std::move(file)),
      choices_(std::move(choices)),
      languages_(index_of<index>(choices_.languages())),
      stats_(index_of<index>(choices_.stats())),
      sponsors_(index_of<index>(choices_.sponsors())) {
  std::erase_if(file_.sites,
                [this](const ctl::site_record& site) { return file_.machines_of(site.name).empty(); });
  list_nodes();
  if (edges_.empty() || origins_.empty()) {
    throw std::runtime_error("the cluster file needs an origin and an edge");
  }
  for (site_id site = 0; site < site_count(); ++site) {
    nearness_.push_back(nearest_first(file_.sites, site));
  }
}

void name_table::list_nodes() {
  sites_of_nodes_.resize(file_.nodes.size());
  for (node_index node = 0; node < file_.nodes.size(); ++node) {
    const ctl::node_record& record = file_.nodes[node];
    urls_.emplace(record.url, node);
    if (record.role == ctl::process_role::origin) {
      origins_.push_back(node);
    } else if (record.role == ctl::process_role::edge) {
      const auto site = static_cast<site_id>(
          std::ranges::find(file_.sites, record.site, &ctl::site_record::name) - file_.sites.begin());
      if (site == file_.sites.size()) {
        file_.sites.push_back({.name = record.site});
      }
      machines_.resize(file_.sites.size());
      machines_[site].push_back(node);
      sites_of_nodes_[node] = site;
      edges_.push_back(node);
    }
  }
}

double name_table::distance_ms(site_id from, site_id to) const {
  return distance(file_.sites.at(from), file_.sites.at(to));
}

node_index name_table::node_at(std::string_view origin) const {
  return place_in(urls_, origin).value_or(unknown_node);
}

std::string_view name_table::name(node_index node) const {
  return node < file_.nodes.size() ? std::string_view(file_.nodes[node].name) : "an unlisted node";
}

std::optional<site_id> name_table::site_of(node_index node) const {
  return node < sites_of_nodes_.size() ? sites_of_nodes_[node] : std::nullopt;
}

std::optional<combination> name_table::find(const player::choice_names& names) const {
  const auto language = place_in(languages_, names.language);
  const auto stats = place_in(stats_, names.stats);
  const bool pictures = overlay::has_pictures(choices_);
  const auto sponsor = pictures && names.sponsor.empty() ? no_sponsor : find_sponsor(names.sponsor);
  const auto picture = pictures ? overlay::picture_named(names.picture) : picture_choice::cards;
  if (!language || !stats || !sponsor || !picture) {
    return std::nullopt;
  }
  return combination{static_cast<std::uint16_t>(*language), static_cast<std::uint16_t>(*stats), *sponsor, 0,
                     *picture};
}

std::optional<std::uint16_t> name_table::find_sponsor(std::string_view name) const {
  return place_in(sponsors_, name);
}

player::choice_names name_table::names(combination choice) const {
  return {choices_.languages(choice.language), choices_.stats(choice.stats),
          choice.sponsor == no_sponsor ? std::string_view() : choices_.sponsors(choice.sponsor),
          overlay::has_pictures(choices_) ? overlay::name_of(choice.picture) : ""};
}

std::string name_table::describe(combination choice) const {
  const auto [language, stats, sponsor, picture] = names(choice);
  return fmt::format("{}/{}/{}{}{}", language, stats, sponsor, picture.empty() ? "" : "/", picture);
}

}  // namespace touchline::rehearsal
