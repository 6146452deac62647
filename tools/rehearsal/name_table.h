// The names that a rehearsal meets in answers, turned into small numbers: nodes, sites and the catalogue.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ctl/cluster_file.h"
#include "model/match.pb.h"
#include "model/types.h"
#include "player/viewer_segment.h"

namespace touchline::rehearsal {

/// A place in the cluster file's list of nodes.
using node_index = std::uint32_t;
constexpr node_index unknown_node = ~node_index{0};

class name_table {
 public:
  /// Throws if the file has no edge or no origin.
  name_table(ctl::cluster_file file, model::catalogue choices);

  [[nodiscard]] const ctl::cluster_file& file() const { return file_; }
  [[nodiscard]] std::size_t site_count() const { return machines_.size(); }
  [[nodiscard]] const std::string& site_name(site_id site) const { return file_.sites.at(site).name; }
  [[nodiscard]] const std::vector<node_index>& machines(site_id site) const { return machines_.at(site); }
  [[nodiscard]] const std::vector<node_index>& edges() const { return edges_; }
  [[nodiscard]] const std::vector<node_index>& origins() const { return origins_; }
  /// Every site, nearest first, starting with this one.
  [[nodiscard]] const std::vector<site_id>& by_nearness(site_id site) const { return nearness_.at(site); }

  /// The round trip between two sites.
  [[nodiscard]] double distance_ms(site_id from, site_id to) const;

  /// unknown_node if no node of the file has this URL.
  [[nodiscard]] node_index node_at(std::string_view origin) const;
  [[nodiscard]] const std::string& url(node_index node) const { return file_.nodes.at(node).url; }
  [[nodiscard]] std::string_view name(node_index node) const;
  /// Nothing unless it is an edge.
  [[nodiscard]] std::optional<site_id> site_of(node_index node) const;

  [[nodiscard]] const model::catalogue& catalogue() const { return choices_; }
  [[nodiscard]] std::optional<combination> find(const player::choice_names& names) const;
  [[nodiscard]] std::optional<std::uint16_t> find_sponsor(std::string_view name) const;
  [[nodiscard]] player::choice_names names(combination choice) const;
  [[nodiscard]] std::string describe(combination choice) const;

 private:
  using index = absl::flat_hash_map<std::string, std::uint32_t>;

  void list_nodes();

  ctl::cluster_file file_;
  model::catalogue choices_;
  std::vector<std::vector<node_index>> machines_;
  std::vector<std::vector<site_id>> nearness_;
  std::vector<std::optional<site_id>> sites_of_nodes_;
  std::vector<node_index> edges_;
  std::vector<node_index> origins_;
  index urls_;
  index languages_;
  index stats_;
  index sponsors_;
};

}  // namespace touchline::rehearsal
