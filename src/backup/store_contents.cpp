#include "backup/store_contents.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "cluster/stored_map.h"
#include "model/replay.h"
#include "model/seal_blobs.h"
#include "origin/archive/shelf.h"
#include "origin/etcd/store_locator.h"
#include "origin/metadata/match_metadata.h"
#include "sessions/model/quorum.h"
#include "util/bytes.h"

namespace touchline::backup {
namespace {

std::map<match_id, origin::match_metadata> matches_in(const origin::stored_keys& keys) {
  std::map<match_id, origin::match_metadata> matches;
  for (const auto& [key, value] : keys) {
    const auto parsed = origin::parse_key(key);
    if (parsed && !matches[parsed->match].absorb(*parsed, {key, value, 1})) {
      throw std::runtime_error("the store's record " + key + " is damaged, or from a later release");
    }
  }
  return matches;
}

}  // namespace

cluster::cluster_map map_in(const origin::stored_keys& keys) {
  cluster::cluster_map parsed;
  if (const auto found = keys.find(origin::map_key);
      found == keys.end() || !cluster::parse_stored(found->second, parsed)) {
    throw std::runtime_error("the store has no cluster map; back up a cluster once it is healthy");
  }
  return parsed;
}

std::set<match_id> final_matches_in(const origin::stored_keys& keys) {
  std::set<match_id> found;
  for (const auto& [id, match] : matches_in(keys)) {
    if (match.video().has_final_totals()) {
      found.insert(id);
    }
  }
  return found;
}

std::vector<model::match_info> rewinding_matches_in(const origin::stored_keys& keys) {
  std::vector<model::match_info> found;
  for (const auto& [id, match] : matches_in(keys)) {
    if (model::has_archive(match.video().info()) && !match.video().has_final_totals()) {
      found.push_back(match.video().info());
    }
  }
  return found;
}

std::map<match_id, segment_number> next_segments_in(const origin::stored_keys& keys) {
  std::map<match_id, segment_number> found;
  for (const auto& [id, match] : matches_in(keys)) {
    found[id] = match.video().next();
  }
  return found;
}

std::vector<key_gap> batches_missing_from(const origin::stored_keys& keys) {
  std::vector<key_gap> gaps;
  for (const auto& [id, match] : matches_in(keys)) {
    if (!match.has_all_batches()) {
      gaps.push_back({key_of(origin::record::batch, id, match.recorded_through()),
                      key_of(origin::record::batch, id, match.stored_through() + 1)});
    }
  }
  return gaps;
}

void erase_dropped_batches(origin::stored_keys& keys) {
  for (const auto& [id, match] : matches_in(keys)) {
    keys.erase(keys.lower_bound(key_of(origin::record::batch, id)),
               keys.upper_bound(key_of(origin::record::batch, id, match.video().dropped_events())));
  }
}

std::set<std::string> blobs_named_in(const origin::stored_keys& keys) {
  std::set<std::string> hashes;
  for (const auto& [id, match] : matches_in(keys)) {
    match.list_blobs(hashes);
  }
  std::set<std::string> names;
  for (const std::string& hash : hashes) {
    names.insert(util::to_hex(hash));
  }
  return names;
}

std::map<std::string, sealed_blob> sealed_blobs_in(const origin::stored_keys& keys) {
  namespace archive = feed::archive;
  std::map<std::string, sealed_blob> found;
  for (const auto& [id, match] : matches_in(keys)) {
    const origin::video_head& head = match.video();
    for (segment_number number = head.first(); number < head.next() && match.seal(number); ++number) {
      const model::seal& sealed = match.seal(number)->sealed();
      for (const std::string& hash : model::blobs_named(sealed)) {
        found[util::to_hex(hash)] = {
            sealed.sealed_ms(), model::has_archive(head.info())
                                    ? origin::shelf_path(archive::item_at(id, archive::page_of(number), hash))
                                    : ""};
      }
    }
  }
  return found;
}

std::vector<std::string> replicas_lacking(const cluster::cluster_map& map,
                                          const std::function<bool(const std::string&)>& is_copied) {
  for (const cluster::shard_entry& shard : map.shards()) {
    std::vector<std::string> lacking;
    for (const node_id replica : shard.replicas()) {
      if (const std::string& name = map.nodes(static_cast<int>(replica)).name(); !is_copied(name)) {
        lacking.push_back(name);
      }
    }
    if (!lacking.empty() && 2 * std::ssize(lacking) >= shard.replicas_size()) {
      return lacking;
    }
  }
  return {};
}

bool is_in_place(const cluster::cluster_map& map, const cluster::cluster_map& roster) {
  return std::ranges::all_of(
      std::views::iota(0, std::min(map.nodes_size(), roster.nodes_size())), [&](int id) {
        const cluster::node_entry& was = map.nodes(id);
        const cluster::node_entry& listed = roster.nodes(id);
        return was.role() != cluster::origin || was.state() == cluster::removed ||
               (listed.state() != cluster::removed && listed.peer_address() == was.peer_address());
      });
}

std::vector<std::vector<node_id>> copy_groups(const cluster::cluster_map& map, std::size_t max_group_size) {
  std::vector<std::set<node_id>> sharers(map.nodes_size());
  for (const cluster::shard_entry& shard : map.shards()) {
    const sessions::node_set members = sessions::members_of(shard);
    for (const node_id member : members) {
      sharers.at(member).insert(members.begin(), members.end());
    }
  }
  std::vector<std::vector<node_id>> groups;
  for (node_id edge = 0; edge < sharers.size(); ++edge) {
    const cluster::node_entry& node = map.nodes(static_cast<int>(edge));
    if (node.role() != cluster::edge || node.state() == cluster::removed) {
      continue;
    }
    const auto fitting = std::ranges::find_if(groups, [&](const std::vector<node_id>& group) {
      return group.size() < max_group_size &&
             std::ranges::none_of(group, [&](node_id other) { return sharers[edge].contains(other); });
    });
    (fitting == groups.end() ? groups.emplace_back() : *fitting).push_back(edge);
  }
  return groups;
}

}  // namespace touchline::backup
