#include "origin/controller/earlier_removals.h"

#include "cluster/lasting_decisions.h"

namespace touchline::origin {

bool keep_removals(cluster::cluster_map& next, const cluster::map_view& view, const intact_test& is_intact,
                   millis now_ms) {
  bool changed = false;
  const auto is_listed = [&](member_id key) { return cluster::is_revoked(next, view.pages(), key); };
  const auto enter = [&](member_id key, bool removed) {
    cluster::merge_revocations(*next.mutable_revocations(),
                               cluster::next_entry(next, view.pages(), key, removed, now_ms), next.epoch());
    changed = true;
  };
  std::vector<std::string> barred;
  for (node_id id = 0; std::cmp_less(id, next.nodes_size()); ++id) {
    cluster::node_entry& node = *next.mutable_nodes(static_cast<int>(id));
    if (node.role() != cluster::edge) {
      continue;
    }
    const member_id key = cluster::removal_key(node);
    if (node.state() == cluster::removed) {
      for (const member_id each : cluster::removal_keys(node)) {
        if (!is_listed(each)) {
          enter(each, true);
        }
      }
    } else if (view.knows(id) && view.node(id).barred() && !node.barred()) {
      enter(key, false);
    } else if (is_listed(key) != node.barred()) {
      node.set_barred(!node.barred());
      node.set_state(cluster::dead);
      node.clear_silent();
      changed = true;
    } else if (node.barred()) {
      barred.push_back(node.name());
    }
  }
  // Only now, since none of them may count as a copy for another.
  for (const std::string& name : barred) {
    changed |= !apply_command(next, map_command::remove, map_scope::machine, name, next.epoch(), is_intact);
  }
  return changed;
}

}  // namespace touchline::origin
