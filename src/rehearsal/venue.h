// The names that a rehearsal meets in answers, turned into small numbers: nodes, sites and the catalogue.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/viewer_segment.h"
#include "feed/feed.pb.h"
#include "launch/cluster_file.h"

namespace touchline::rehearsal {

/// A place in the cluster file's list of nodes.
using node_index = std::uint32_t;
constexpr node_index unknown_node = ~node_index{0};

class venue {
 public:
  /// Throws if the file has no edge or no origin.
  venue(launch::cluster_file file, feed::catalogue choices);

  [[nodiscard]] const launch::cluster_file& file() const { return file_; }
  [[nodiscard]] std::size_t site_count() const { return machines_.size(); }
  [[nodiscard]] const std::string& site_name(site_id site) const { return file_.sites.at(site).name; }
  [[nodiscard]] const std::vector<node_index>& machines(site_id site) const { return machines_.at(site); }
  [[nodiscard]] const std::vector<node_index>& edges() const { return edges_; }
  [[nodiscard]] const std::vector<node_index>& origins() const { return origins_; }
  /// Every site, nearest first, starting with this one.
  [[nodiscard]] const std::vector<site_id>& by_nearness(site_id site) const { return nearness_.at(site); }

  /// unknown_node if no node of the file has this URL.
  [[nodiscard]] node_index node_at(std::string_view origin) const;
  [[nodiscard]] const std::string& url(node_index node) const { return file_.nodes.at(node).url; }
  [[nodiscard]] std::string_view name(node_index node) const;
  /// Nothing unless it is an edge.
  [[nodiscard]] std::optional<site_id> site_of(node_index node) const;

  [[nodiscard]] const feed::catalogue& catalogue() const { return choices_; }
  [[nodiscard]] std::optional<combination> find(const client::choice_names& names) const;
  [[nodiscard]] std::optional<std::uint16_t> find_sponsor(std::string_view name) const;
  [[nodiscard]] client::choice_names names(combination choice) const;
  [[nodiscard]] std::string describe(combination choice) const;

 private:
  using index = absl::flat_hash_map<std::string, std::uint32_t>;

  void list_nodes();

  launch::cluster_file file_;
  feed::catalogue choices_;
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
