#include "rehearsal/coordinator/targets.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

namespace touchline::rehearsal {
namespace {

std::vector<node_index> one_of(const std::vector<node_index>& nodes, rng& own) {
  return nodes.empty() ? nodes : std::vector{nodes[own.below(nodes.size())]};
}

}  // namespace

std::vector<node_index> targets::running_among(const std::vector<node_index>& nodes) const {
  std::vector<node_index> running;
  std::ranges::copy_if(nodes, std::back_inserter(running), running_);
  return running;
}

std::optional<site_id> targets::choose_site(const happening& what, rng& own,
                                            const std::vector<std::uint32_t>& viewers_by_node) const {
  if (what.target == target_kind::numbered_site) {
    return what.number % names_.site_count();
  }
  std::vector<site_id> sites = names_.by_nearness(what.target == target_kind::neighbour_site ? last_hit_ : 0);
  std::erase_if(sites, [&](site_id site) {
    return running_among(names_.machines(site)).empty() ||
           (what.target == target_kind::neighbour_site && site == last_hit_);
  });
  if (sites.empty()) {
    return std::nullopt;
  }
  if (what.target == target_kind::neighbour_site || what.target == target_kind::random_site) {
    return sites[what.target == target_kind::random_site ? own.below(sites.size()) : 0];
  }
  return std::ranges::max(sites, {}, [&](site_id site) {
    std::uint64_t viewers = 0;
    for (const node_index node : running_among(names_.machines(site))) {
      viewers += viewers_by_node[node];
    }
    return viewers;
  });
}

target_nodes targets::choose(const happening& what, rng own,
                             const std::vector<std::uint32_t>& viewers_by_node,
                             std::optional<std::size_t> leader) {
  const auto busiest = [&](std::vector<node_index> nodes, std::size_t count) {
    std::ranges::sort(nodes, std::greater(),
                      [&](node_index node) { return std::pair(viewers_by_node[node], node); });
    nodes.resize(std::min(nodes.size(), count));
    return nodes;
  };
  switch (what.target) {
    case target_kind::random_machine:
      return machines(one_of(running_among(names_.edges()), own));
    case target_kind::busiest_machine:
      return machines(busiest(running_among(names_.edges()), 1));
    case target_kind::all_sites:
      return {.label = "every site", .nodes = running_among(names_.edges())};
    case target_kind::random_origin:
      return origin_machines(one_of(running_among(names_.origins()), own));
    case target_kind::leader_origin:
      return leader ? origin_machines({names_.origins().at(*leader)}) : target_nodes{};
    case target_kind::all_origins:
      return origin_machines(names_.origins());
    default:
      break;
  }
  const std::optional<site_id> site = choose_site(what, own, viewers_by_node);
  if (!site) {
    return {};
  }
  if (what.target == target_kind::some_machines) {
    return machines(busiest(running_among(names_.machines(*site)), what.number));
  }
  last_hit_ = *site;
  return {.label = "site " + names_.site_name(*site),
          .nodes = names_.machines(*site),
          .site = *site,
          .whole_site = true};
}

target_nodes targets::machines(std::vector<node_index> nodes) const {
  target_nodes chosen{.label = nodes.size() == 1 ? "machine" : "machines", .nodes = std::move(nodes)};
  for (const node_index node : chosen.nodes) {
    chosen.label += fmt::format(" {}", names_.name(node));
    chosen.site = names_.site_of(node).value_or(0);
  }
  return chosen;
}

target_nodes targets::origin_machines(const std::vector<node_index>& origins) const {
  const ctl::cluster_file& file = names_.file();
  std::vector<node_index> nodes;
  for (const node_index origin : origins) {
    const auto index =
        static_cast<std::size_t>(std::ranges::find(names_.origins(), origin) - names_.origins().begin());
    for (const std::string& name : file.origin_machine(index)) {
      nodes.push_back(static_cast<node_index>(&file.node(name) - file.nodes.data()));
    }
  }
  target_nodes chosen = machines(std::move(nodes));
  chosen.label.replace(0, chosen.label.find(' '), "origin");
  return chosen;
}

}  // namespace touchline::rehearsal
