// Turns a happening's target into nodes, from what is running and who is watching where.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "rehearsal/name_table.h"
#include "rehearsal/scenario/rng.h"
#include "rehearsal/scenario/scenario.h"

namespace touchline::rehearsal {

struct target_nodes {
  std::string label;  // "site s3", "machine s0-m1"...
  std::vector<node_index> nodes;
  site_id site = 0;  // of the first edge
  bool whole_site = false;
};

class targets {
 public:
  targets(const name_table& names, std::function<bool(node_index)> running)
      : names_(names), running_(std::move(running)) {}

  /// No nodes if nothing that fits is running. `leader` is the index of the origin machine with etcd's
  /// leader.
  target_nodes choose(const happening& what, rng own, const std::vector<std::uint32_t>& viewers_by_node,
                      std::optional<std::size_t> leader = std::nullopt);

 private:
  [[nodiscard]] std::vector<node_index> running_among(const std::vector<node_index>& nodes) const;
  [[nodiscard]] std::optional<site_id> choose_site(const happening& what, rng& own,
                                                   const std::vector<std::uint32_t>& viewers_by_node) const;
  [[nodiscard]] target_nodes machines(std::vector<node_index> nodes) const;
  [[nodiscard]] target_nodes origin_machines(const std::vector<node_index>& origins) const;

  const name_table& names_;
  std::function<bool(node_index)> running_;
  site_id last_hit_ = 0;
};

}  // namespace touchline::rehearsal
