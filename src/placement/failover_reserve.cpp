#include "placement/failover_reserve.h"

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

class loss_model {
 public:
  explicit loss_model(const cluster::map_view& map) : map_(map), flows_(map.map().nodes_size()) {
    std::set<site_id> sites;
    std::set<site_id> with_lost;
    for (node_id id = 0; map.knows(id); ++id) {
      if (is_serving(map.node(id))) {
        edges_.push_back(id);
        sites.insert(map.node(id).site());
      }
      if (is_serving(map.node(id)) || is_lost(map.node(id))) {
        with_lost.insert(map.node(id).site());
      }
    }
    if (sites.size() < 3 && with_lost.size() >= 3) {
      edges_.clear();  // the loss for which room was kept has come
      return;
    }
    by_site_ = sites.size() >= 3;
    two_at_once_ = sites.size() >= 5;
    follow_routes();
  }

  [[nodiscard]] const std::vector<node_id>& edges() const { return edges_; }
  [[nodiscard]] const std::vector<flow>& flows_to(node_id edge) const { return flows_[edge]; }

  [[nodiscard]] double least_surviving() const {
    std::map<domain, double> machines;
    for (const node_id edge : edges_) {
      ++machines[domain_of(edge)];
    }
    std::vector<double> sizes;
    std::ranges::transform(machines, std::back_inserter(sizes), [](const auto& each) { return each.second; });
    std::ranges::sort(sizes, std::greater{});
    return sizes.size() < 2
               ? 1
               : 1 - ((sizes[0] + (two_at_once_ ? sizes[1] : 0)) / static_cast<double>(edges_.size()));
  }

  /// The most that any loss sends to that edge, if each machine is as full as `fill` says.
  [[nodiscard]] double worst_inflow(node_id edge, const std::vector<double>& fill) const {
    std::map<std::pair<domain, domain>, double> after;
    std::set<domain> causes;
    for (const flow& each : flows_[edge]) {
      after[each.after] += each.part * fill[each.home];
      causes.insert({each.after.first, each.after.second});
    }
    double worst = 0;
    for (const domain one : causes) {
      worst = std::max(worst, after[{one, one}]);
      for (auto other = causes.upper_bound(one); two_at_once_ && other != causes.end(); ++other) {
        worst = std::max(worst, after[{one, one}] + after[{*other, *other}] + after[{one, *other}]);
      }
    }
    return worst;
  }

 private:
  [[nodiscard]] domain domain_of(node_id machine) const {
    return by_site_ ? map_.node(machine).site() : machine;
  }

  void follow_routes() {
    const auto& shards = map_.map().shards();
    std::map<node_id, int> shards_at;
    for (const cluster::shard_entry& shard : shards) {
      ++shards_at[shard.home()];
    }
    const site_neighbours neighbours(map_.map());
    for (shard_id id = 0; std::cmp_less(id, shards.size()); ++id) {
      const node_id home = shards[static_cast<int>(id)].home();
      if (is_serving(map_.node(home))) {
        follow(route_for_player(map_, {.shard = id}, home, neighbours), 1.0 / shards_at[home]);
      }
    }
  }

  void follow(const std::vector<node_id>& route, double part) {
    const domain own = domain_of(route.front());
    domain also_lost = own;
    for (const node_id fallback : route) {
      const domain there = domain_of(fallback);
      if (there == own || there == also_lost || !is_serving(map_.node(fallback))) {
        continue;
      }
      flows_[fallback].push_back({route.front(), part, std::minmax(own, also_lost)});
      if (!two_at_once_ || std::exchange(also_lost, there) != own) {
        return;
      }
    }
  }

  const cluster::map_view& map_;
  std::vector<node_id> edges_;
  std::vector<std::vector<flow>> flows_;  // by the node that they reach
  bool by_site_ = false;
  bool two_at_once_ = false;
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
    const loss_model losses(map_);
    surviving_ = losses.least_surviving();
    stock_shares_ = stock_shares_of(losses, map_.map().nodes_size());
  }
}

double failover_reserve::share(node_id edge, double stock_share) const {
  TOUCHLINE_ASSERT(stock_share >= 0 && stock_share <= 1);
  const double arriving = edge < stock_shares_.size() ? (1 / stock_shares_[edge]) - 1 : 0;
  return std::min(surviving_, 1 / (1 + (stock_share * arriving)));
}

}  // namespace touchline::placement
