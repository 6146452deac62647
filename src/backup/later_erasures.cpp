#include "backup/later_erasures.h"

#include "cluster/lasting_decisions.h"
#include "origin/etcd/store_locator.h"

namespace touchline::backup {
namespace {

struct whole_list {
  cluster::cluster_map map;
  cluster::revocation_pages pages;

  [[nodiscard]] cluster::member_standing of(member_id key) const {
    return cluster::standing_of(map, pages, key).value_or(cluster::member_standing());
  }
};

whole_list opened(const std::optional<cluster::revocation_backup>& saved) {
  whole_list list;
  if (saved) {
    *list.map.mutable_revocations() = saved->entries;
    for (const auto& [id, bytes] : saved->pages) {
      list.pages.add(bytes);
    }
  }
  return list;
}

}  // namespace

carried_erasures carry_erasures(origin::stored_keys& keys, std::optional<cluster::revocation_backup>& later,
                                bool ran_here, millis dated_ms,
                                std::optional<cluster::revocation_backup> operators_list) {
  whole_list then{map_in(keys)};
  for (const cluster::page_id id : then.map.revocation_pages()) {
    then.pages.add(share(keys.at(origin::page_key(id))));
  }
  const member_id all = cluster::erasure_key(cluster::everybody);
  const cluster::member_standing lost = then.of(all);
  if (lost.revoked) {
    cluster::merge_revocations(
        *then.map.mutable_revocations(),
        cluster::next_entry(then.map, then.pages, cluster::earlier_loss_key(), true, lost.changed_ms),
        lost.epoch);
  }
  cluster::merge_revocations(*then.map.mutable_revocations(),
                             cluster::next_entry(then.map, then.pages, all, true, dated_ms),
                             then.map.epoch() + 1);
  keys[origin::map_key] = cluster::stored_form(then.map);

  // A list that began since the backup, with a restore that had none, lacks what was lost then.
  const auto is_whole = [&](const std::optional<cluster::revocation_backup>& list) {
    const cluster::member_standing loss = opened(list).of(all);
    return list && (!loss.revoked || loss.changed_ms == lost.changed_ms);
  };
  // Other hosts have the list of an empty store or of a drill, unless this restore has been given a whole
  // one.
  const bool has_history = ran_here || opened(later).of(all).changed_ms > then.of(all).changed_ms;
  const bool lifts = (has_history && is_whole(later)) || is_whole(operators_list);
  if (operators_list) {
    (later ? *later : later.emplace()).merge(*std::move(operators_list));
  }
  if (later && lifts) {
    // The list may have the erasure of a restore of a later backup.
    const cluster::member_standing loss = opened(later).of(all);
    later->merge(
        {cluster::next_entry(then.map, then.pages, all, false, loss.revoked ? loss.changed_ms + 1 : 0)});
  }
  whole_list now = opened(later);
  return {[then = std::move(then), now = std::move(now)](member_id member, match_id match) {
            const auto is_later = [&](member_id key) {
              return now.of(key).changed_ms > then.of(key).changed_ms;
            };
            return is_later(cluster::erasure_key(member)) || is_later(cluster::erasure_key(member, match));
          },
          lifts};
}

}  // namespace touchline::backup
