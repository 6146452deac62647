// The quorums of a shard. The cluster map calls its present replicas `replicas`, and its next ones
// `successors`. A write needs a majority of the replicas, and a read needs enough of them to meet every
// majority. In the joint stage of a handover, the same must hold among the successors.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "cluster/map.pb.h"
#include "util/types.h"

namespace touchline::sessions {

/// A flush that is heard of this soon after its request was sent needs no roll call (flush_quorum.h).
constexpr millis flush_window_ms = 1000;

using node_list = google::protobuf::RepeatedField<node_id>;
using node_set = absl::InlinedVector<node_id, 10>;

template <class Nodes>
bool holds(const Nodes& nodes, node_id node) {
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

inline void include(node_set& nodes, node_id node) {
  if (!holds(nodes, node)) {
    nodes.push_back(node);
  }
}

/// The present replicas, then the successors that are not among them.
node_set members_of(const cluster::shard_entry& entry);
bool is_member(const cluster::shard_entry& entry, node_id node);
bool is_voter(const cluster::shard_entry& entry, node_id node);
/// Those who have a part to do before the entry's next term.
const node_list& awaited_in(const cluster::shard_entry& entry);

bool is_majority(const node_list& voters, const node_set& votes);
bool meets_every_majority(const node_list& voters, const node_set& votes);

template <class Test>
bool in_each_voter_set(const cluster::shard_entry& entry, Test passes) {
  return passes(entry.replicas()) && (!entry.joint() || passes(entry.successors()));
}

bool is_write_quorum(const cluster::shard_entry& entry, const node_set& votes);
bool is_read_quorum(const cluster::shard_entry& entry, const node_set& votes);

}  // namespace touchline::sessions
