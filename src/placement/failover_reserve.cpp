#include "placement/failover_reserve.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <set>

#include "placement/failover_policy.h"
#include "util/assert.h"

namespace touchline::placement {
namespace {

/// What fails as one: a site, or in a network of fewer than three sites a machine.
using domain = std::uint32_t;

/// Viewers who come to an edge once two domains are lost. The two are the same if one loss is enough.
struct flow {
  node_id home = 0;
  double part = 0;  // of that machine's viewers
  std::pair<domain, domain> after;
};

bool is_serving(const cluster::node_entry& node) {
  return node.role() == cluster::edge && node.state() == cluster::active;
}

bool is_lost(const cluster::node_entry& node) {
  return node.role() == cluster::edge && node.state() == cluster::dead && !node.unstarted();
}

bool is_serving_or_lost(const cluster::node_entry& node) {
  return is_serving(node) || is_lost(node);
}

/// The edges of a network, and the losses that it must survive.
class fault_domains {
 public:
  fault_domains(const cluster::map_view& map, bool (*counts)(const cluster::node_entry&)) : map_(map) {
    for (node_id id = 0; map.knows(id); ++id) {
      if (counts(map.node(id))) {
        edges_.push_back(id);
        sites_.insert(map.node(id).site());
      }
    }
  }

  [[nodiscard]] const std::vector<node_id>& edges() const { return edges_; }
  [[nodiscard]] bool by_site() const { return sites_.size() >= 3; }
  [[nodiscard]] bool two_at_once() const { return sites_.size() >= 5; }
  [[nodiscard]] domain of(node_id machine) const { return by_site() ? map_.node(machine).site() : machine; }

  /// With no `weights`, by node, all edges count alike.
  [[nodiscard]] double least_surviving(const std::vector<double>& weights = {}) const {
    std::map<domain, double> machines;
    double all = 0;
    for (const node_id edge : edges_) {
      const double weight = weights.empty() ? 1 : weights[edge];
      machines[of(edge)] += weight;
      all += weight;
    }
    std::vector<double> sizes;
    std::ranges::transform(machines, std::back_inserter(sizes), [](const auto& each) { return each.second; });
    std::ranges::sort(sizes, std::greater{});
    return sizes.size() < 2 ? 1 : 1 - ((sizes[0] + (two_at_once() ? sizes[1] : 0)) / all);
  }

 private:
  const cluster::map_view& map_;
  std::vector<node_id> edges_;
  std::set<site_id> sites_;
};

class loss_model {
 public:
  loss_model(const cluster::map_view& map, const fault_domains& serving)
      : map_(map), serving_(serving), flows_(map.map().nodes_size()) {
    follow_routes();
  }

  [[nodiscard]] const std::vector<node_id>& edges() const { return serving_.edges(); }
  [[nodiscard]] const std::vector<flow>& flows_to(node_id edge) const { return flows_[edge]; }

  /// The most that any loss sends to that edge, if each machine is as full as `fill` says.
  [[nodiscard]] double worst_inflow(node_id edge, const std::vector<double>& fill) const {
    absl::flat_hash_map<std::pair<domain, domain>, double> after;
    for (const flow& each : flows_[edge]) {
      after[each.after] += each.part * fill[each.home];
    }
    const auto alone = [&](domain lost) {
      const auto found = after.find(std::pair(lost, lost));
      return found == after.end() ? 0 : found->second;
    };
    // The worst two are the two that send most, or two that send more together than apart.
    double most = 0;
    double worst = 0;
    for (const auto& [lost, part] : after) {
      if (lost.first == lost.second) {
        worst = std::max(worst, part + (serving_.two_at_once() ? most : 0));
        most = std::max(most, part);
      } else {
        worst = std::max(worst, alone(lost.first) + alone(lost.second) + part);
      }
    }
    return worst;
  }

 private:
  void follow_routes() {
    const auto& shards = map_.map().shards();
    std::vector<int> shards_at(flows_.size());
    for (const cluster::shard_entry& shard : shards) {
      ++shards_at[shard.home()];
    }
    const site_neighbours neighbours(map_.map());
    for (shard_id id = 0; std::cmp_less(id, shards.size()); ++id) {
      const node_id home = shards[static_cast<int>(id)].home();
      if (is_serving(map_.node(home))) {
        const player_routes routes(map_, id, home, neighbours);
        for (std::uint64_t turn = 0; turn < routes.count(); ++turn) {
          follow(routes.of(turn), 1.0 / shards_at[home] / static_cast<double>(routes.count()));
        }
      }
    }
  }

  void follow(const std::vector<node_id>& route, double part) {
    const domain own = serving_.of(route.front());
    domain also_lost = own;
    for (const node_id fallback : route) {
      const domain there = serving_.of(fallback);
      if (there == own || there == also_lost || !is_serving(map_.node(fallback))) {
        continue;
      }
      flows_[fallback].push_back({route.front(), part, std::minmax(own, also_lost)});
      if (!serving_.two_at_once() || std::exchange(also_lost, there) != own) {
        return;
      }
    }
  }

  const cluster::map_view& map_;
  const fault_domains& serving_;
  std::vector<std::vector<flow>> flows_;  // by the node that they reach
};

/// All start at the share that suits an edge of average exposure. One that is more exposed gives up the
/// difference, but at most half, and the machines that would overfill it give up the rest.
std::vector<double> stock_shares_of(const loss_model& losses, std::size_t nodes) {
  const std::vector<double> whole(nodes, 1);
  std::vector<double> exposures = whole;
  double mean = 0;
  for (const node_id edge : losses.edges()) {
    exposures[edge] = losses.worst_inflow(edge, whole);
    mean += exposures[edge] / static_cast<double>(losses.edges().size());
  }
  const double usual = 1 / (1 + mean);
  std::vector<double> first(whole.size(), usual);
  for (const node_id edge : losses.edges()) {
    first[edge] = std::clamp(1 - (exposures[edge] * usual), usual / 2, usual);
  }
  std::vector<double> shares = first;
  for (const node_id edge : losses.edges()) {
    const double excess = losses.worst_inflow(edge, first) / std::max(1 - first[edge], 1e-9);
    for (const flow& each : losses.flows_to(edge)) {
      shares[each.home] = std::min(shares[each.home], first[each.home] / excess);
    }
  }
  for (const node_id edge : losses.edges()) {
    TOUCHLINE_ASSERT(shares[edge] > 0 && shares[edge] + losses.worst_inflow(edge, shares) <= 1.001);
  }
  return shares;
}

/// Of all that the shares depend on. Most changes of the map are revocations.
std::size_t layout_hash(const cluster::cluster_map& map) {
  std::size_t hash = 1;
  for (const cluster::node_entry& node : map.nodes()) {
    hash = absl::HashOf(hash, is_serving(node), is_lost(node));
  }
  for (const cluster::shard_entry& shard : map.shards()) {
    hash = absl::HashOf(hash, shard.home(), absl::MakeConstSpan(shard.replicas()));
  }
  return hash;
}

}  // namespace

failover_reserve::failover_reserve(const cluster::map_view& map) : map_(map) {
  update();
}

void failover_reserve::update() {
  if (const std::size_t hash = layout_hash(map_.map()); std::exchange(layout_hash_, hash) != hash) {
    const fault_domains serving(map_, is_serving);
    const fault_domains whole(map_, is_serving_or_lost);
    const bool worst_has_come = whole.by_site() && !serving.by_site();
    surviving_ = worst_has_come ? 1 : serving.least_surviving();
    freed_ = std::max(1 - (whole.least_surviving() / surviving_), 0.0);
    stock_shares_ = worst_has_come ? std::vector<double>()
                                   : stock_shares_of(loss_model(map_, serving), map_.map().nodes_size());
  }
}

double failover_reserve::for_sizes(const std::vector<double>& sizes) const {
  const fault_domains serving(map_, is_serving);
  const bool known = std::ranges::all_of(
      serving.edges(), [&](node_id edge) { return edge < sizes.size() && sizes[edge] > 0; });
  return known && surviving_ < 1 ? std::min(serving.least_surviving(sizes) / surviving_, 1.0) : 1;
}

double failover_reserve::share(node_id edge, double stock_share) const {
  TOUCHLINE_ASSERT(stock_share >= 0 && stock_share <= 1);
  const double arriving = edge < stock_shares_.size() ? (1 / stock_shares_[edge]) - 1 : 0;
  return std::min(surviving_, 1 / (1 + (stock_share * arriving)));
}

}  // namespace touchline::placement
