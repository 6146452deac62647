#include "sessions/replica/handover_planner.h"

#include <algorithm>
#include <utility>

#include "cluster/map_view.h"
#include "sessions/model/shard_layout.h"

namespace touchline::sessions {
namespace {

/// How many shards one machine copies at once: to replace a replica, and to even things out.
constexpr int max_repairs = 8;
constexpr int max_rebalances = 3;
/// A stage waits this long for every machine's part, and then makes do with a majority.
constexpr millis straggler_wait_ms = 10'000;
constexpr millis short_shard_straggler_wait_ms = 2000;

bool running(const cluster::cluster_map& map, node_id node) {
  return map.nodes(static_cast<int>(node)).state() == cluster::active;
}

bool all_running_or_wanted(const cluster::cluster_map& map, const node_list& nodes, const node_set& wanted) {
  return std::ranges::all_of(nodes, [&](node_id node) { return running(map, node) || holds(wanted, node); });
}

/// The machines have changed since the handover was planned, so that it is needless, or would end with a
/// successor that does not run or with a short shard.
bool is_outdated(const cluster::cluster_map& map, const shard_layout& plan, const cluster::shard_entry& entry,
                 const node_set& wanted) {
  if (std::ranges::equal(wanted, entry.successors())) {
    return false;
  }
  cluster::shard_entry at_its_end;
  *at_its_end.mutable_replicas() = entry.successors();
  return std::ranges::equal(wanted, entry.replicas()) ||
         !all_running_or_wanted(map, entry.successors(), wanted) || !plan.is_whole(at_its_end);
}

/// By shard. Shards that a machine should have and lacks are added to the map.
std::vector<node_set> wanted_replicas(cluster::cluster_map& map, const shard_layout& plan) {
  std::vector<node_set> wanted;
  std::vector<std::size_t> in_site(map.sites_size());
  std::vector<bool> is_home(map.nodes_size());
  for (const cluster::shard_entry& entry : map.shards()) {
    is_home.at(entry.home()) = true;
    const std::size_t ordinal = in_site[map.nodes(static_cast<int>(entry.home())).site()]++;
    wanted.push_back(entry.founding() ? plan.founders_for(entry.home(), ordinal)
                                      : plan.replicas_for(entry.home(), ordinal));
    if (wanted.back().empty() && !entry.founding()) {
      wanted.back() = plan.moved_within_sites(entry, ordinal);
    }
  }
  for (node_id home = 0; home < is_home.size(); ++home) {
    const cluster::node_entry& node = map.nodes(static_cast<int>(home));
    if (is_home[home] || node.role() != cluster::edge || node.state() != cluster::active) {
      continue;
    }
    for (std::size_t made = 0; made < shard_layout::shards_per_machine; ++made) {
      const node_set replicas = plan.founders_for(home, in_site[node.site()]);
      if (!replicas.empty()) {
        ++in_site[node.site()];
        cluster::shard_entry& entry = *map.add_shards();
        entry.set_home(home);
        entry.set_term(1);
        entry.set_founding(true);
        entry.mutable_replicas()->Add(replicas.begin(), replicas.end());
        wanted.push_back(replicas);
      }
    }
  }
  return wanted;
}

void name_successors(cluster::shard_entry& entry, const node_set& successors) {
  entry.mutable_successors()->Assign(successors.begin(), successors.end());
  entry.set_joint(false);
  entry.set_term(entry.term() + 1);
}

/// A founding shard holds nothing, so it needs no handover.
bool replan_founding(cluster::shard_entry& entry, const node_set& wanted) {
  if (wanted.empty() || std::ranges::equal(wanted, entry.replicas())) {
    return false;
  }
  entry.mutable_replicas()->Assign(wanted.begin(), wanted.end());
  entry.set_term(entry.term() + 1);
  return true;
}

/// To go on with only the `ready` newcomers would give up a copy that another newcomer is there to replace.
bool would_lose_a_copy(const cluster::cluster_map& map, const cluster::shard_entry& entry,
                       const node_set& ready) {
  const auto has_copy = [&](node_id node) {
    return !cluster::is_absent(map.nodes(static_cast<int>(node))) &&
           (holds(ready, node) || (is_voter(entry, node) && !holds(entry.learners(), node)));
  };
  const auto is_copying = [&](node_id node) { return running(map, node) && !has_copy(node); };
  return std::ranges::any_of(entry.successors(), is_copying) &&
         std::ranges::count_if(entry.successors(), has_copy) <
             std::ranges::count_if(entry.replicas(), has_copy);
}

/// Starts handovers, as far as their newcomers have room.
class handover_starter {
 public:
  explicit handover_starter(const cluster::cluster_map& map) : copying_(map.nodes_size()) {
    for (const cluster::shard_entry& entry : map.shards()) {
      count(entry);
    }
  }

  bool start(cluster::shard_entry& entry, const node_set& wanted, int limit) {
    const auto has_room = [&](node_id node) {
      return holds(entry.replicas(), node) || copying_[node] < limit;
    };
    if (entry.founding() || !entry.successors().empty() || wanted.empty() ||
        std::ranges::equal(wanted, entry.replicas()) || !std::ranges::all_of(wanted, has_room)) {
      return false;
    }
    name_successors(entry, wanted);
    count(entry);
    return true;
  }

 private:
  void count(const cluster::shard_entry& entry) {
    for (const node_id successor : entry.successors()) {
      copying_[successor] += holds(entry.replicas(), successor) ? 0 : 1;
    }
  }

  std::vector<int> copying_;  // by node
};

}  // namespace

void handover_planner::note_ready(shard_id shard, std::uint32_t term, node_id successor, millis now_ms) {
  progress& known = progress_[shard];
  if (term > known.term) {
    known.term = term;
    known.since_ms = now_ms;
    known.ready.clear();
  }
  if (term == known.term) {
    include(known.ready, successor);
  }
}

bool handover_planner::promote_learners(shard_id shard, cluster::shard_entry& entry) {
  node_list& learners = *entry.mutable_learners();
  const auto done = std::remove_if(learners.begin(), learners.end(), [&](node_id node) {
    return learned_[node].contains(shard) || !is_member(entry, node);
  });
  if (done == learners.end()) {
    return false;
  }
  learners.erase(done, learners.end());
  entry.set_term(entry.term() + 1);
  return true;
}

bool handover_planner::revise(cluster::cluster_map& map, millis now_ms) {
  const int shards_before = map.shards_size();
  const shard_layout plan(map);
  const std::vector<node_set> wanted = wanted_replicas(map, plan);
  auto& shards = *map.mutable_shards();
  bool changed = shards.size() != shards_before;

  for (int shard = 0; shard < shards.size(); ++shard) {
    cluster::shard_entry& entry = shards[shard];
    changed |= promote_learners(shard, entry);
    const millis wait_ms = plan.is_whole(entry) ? straggler_wait_ms : short_shard_straggler_wait_ms;
    if (entry.founding()) {
      changed |= replan_founding(entry, wanted[shard]) || advance(map, shard, now_ms - wait_ms);
    } else if (entry.successors().empty()) {
      continue;
    } else if (is_outdated(map, plan, entry, wanted[shard])) {
      name_successors(entry, {});
      changed = true;
    } else {
      changed |= advance(map, shard, now_ms - wait_ms);
    }
  }

  // Repairs come first, and then the shards that a machine needs in order to be a home again.
  handover_starter handovers(map);
  const auto start_where = [&](int limit, const auto& chosen) {
    for (int shard = 0; shard < shards.size(); ++shard) {
      changed |= chosen(shards[shard], wanted[shard]) && handovers.start(shards[shard], wanted[shard], limit);
    }
  };
  start_where(max_repairs, [&](const auto& entry, const node_set&) {
    return !plan.is_whole(entry) || !all_running_or_wanted(map, entry.replicas(), {});
  });
  start_where(max_rebalances,
              [](const auto& entry, const auto&) { return !holds(entry.replicas(), entry.home()); });
  start_where(max_rebalances, [](const auto&, const auto&) { return true; });
  return changed;
}

bool handover_planner::advance(cluster::cluster_map& map, shard_id shard, millis overdue_since_ms) {
  cluster::shard_entry& entry = *map.mutable_shards(static_cast<int>(shard));
  const auto found = progress_.find(shard);
  if (found == progress_.end() || found->second.term != entry.term()) {
    return false;
  }
  const progress& known = found->second;
  const node_list& awaited = awaited_in(entry);
  const bool everyone = std::ranges::all_of(
      awaited, [&](node_id node) { return holds(known.ready, node) || !running(map, node); });
  if ((!everyone && known.since_ms > overdue_since_ms) || !is_majority(awaited, known.ready) ||
      would_lose_a_copy(map, entry, known.ready)) {
    return false;
  }
  for (const node_id node : awaited) {
    const bool has_had_no_vote = !is_voter(entry, node) && !holds(entry.learners(), node);
    if (has_had_no_vote && !holds(known.ready, node)) {
      entry.add_learners(node);
    }
  }
  if (entry.joint()) {
    *entry.mutable_replicas() = entry.successors();
    entry.clear_successors();
  }
  entry.set_joint(!entry.joint() && !entry.founding());
  entry.set_founding(false);
  entry.set_term(entry.term() + 1);
  return true;
}

}  // namespace touchline::sessions
