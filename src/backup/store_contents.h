// What a store's keys name. A backup is checked against this, both when it is taken and when it is restored.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/map.pb.h"
#include "model/match.pb.h"
#include "model/types.h"
#include "origin/etcd/store_loader.h"

namespace touchline::backup {

/// These throw if a record is missing or cannot be read.
cluster::cluster_map map_in(const origin::stored_keys& keys);
std::set<match_id> final_matches_in(const origin::stored_keys& keys);
/// Those that can be rewound, and whose totals are not final.
std::vector<model::match_info> rewinding_matches_in(const origin::stored_keys& keys);
std::map<match_id, segment_number> next_segments_in(const origin::stored_keys& keys);
/// The keys between two others.
struct key_gap {
  std::string after;
  std::string before;
};
/// For each match whose heads name batches of events that are not among the keys, where those lie.
std::vector<key_gap> batches_missing_from(const origin::stored_keys& keys);
/// Erases the batches of events that the matches' heads have dropped.
void erase_dropped_batches(origin::stored_keys& keys);
/// Hashes in hex.
std::set<std::string> blobs_named_in(const origin::stored_keys& keys);
struct sealed_blob {
  millis sealed_ms = 0;       // of the last seal that names it, with which it leaves the live store
  std::string archived_name;  // empty if its match has no archive
};
/// Those of them that seals name.
std::map<std::string, sealed_blob> sealed_blobs_in(const origin::stored_keys& keys);

/// The replicas without a copy, of a shard that lacks a majority of copies. Empty if no shard does.
std::vector<std::string> replicas_lacking(const cluster::cluster_map& map,
                                          const std::function<bool(const std::string& edge)>& is_copied);

/// The restored cluster takes the place of the one that made the backup, so that they cannot both run: it has
/// each of that one's origins, at its address. Otherwise it may be a copy, which must leave the original
/// alone.
bool is_in_place(const cluster::cluster_map& map, const cluster::cluster_map& roster);

/// Every edge that has not been removed, in groups to copy at the same time. An edge's disk is busy while
/// it makes its copy, so no two of a group hold the same shard.
std::vector<std::vector<node_id>> copy_groups(const cluster::cluster_map& map, std::size_t max_group_size);

}  // namespace touchline::backup
