#include "backup/later_erasures.h"

#include <algorithm>

#include "cluster/lasting_decisions.h"
#include "cluster/map_check.h"
#include "origin/etcd/store_locator.h"
#include "util/log.h"

namespace touchline::backup {
namespace {

struct opened_list {
  opened_list(const cluster::revocation_list& entries, const cluster::page_map& held) {
    *map.mutable_revocations() = entries;
    for (const auto& [id, bytes] : held) {
      pages.add(bytes);
    }
  }

  /// 0 if it has no entry.
  [[nodiscard]] millis date_of(member_id key) const {
    return cluster::standing_of(map, pages, key).value_or(cluster::member_standing()).changed_ms;
  }
  [[nodiscard]] millis newest_ms() const {
    millis newest = pages.newest_ms();
    for (const cluster::revocation& entry : map.revocations()) {
      newest = std::max(newest, cluster::member_standing::of(entry).changed_ms);
    }
    return newest;
  }

  cluster::cluster_map map;
  cluster::revocation_pages pages;
};

/// Up to release 0.5.0, a list of this many made room by forgetting members who had been let back in.
constexpr int old_max_entries = 5000;

/// It forgot no others, so one that is later than the backup has lifted whatever it lacks.
cluster::revocation_list forgotten_lifts(const opened_list& backup, const opened_list& later) {
  cluster::revocation_list lifts;
  if (later.newest_ms() > backup.newest_ms()) {
    for (const cluster::revocation& entry : backup.map.revocations()) {
      if (!entry.lifted() && later.date_of(entry.member()) == 0) {
        lifts.MergeFrom(cluster::next_entry(backup.map, backup.pages, entry.member(), false, 0));
      }
    }
  }
  return lifts;
}

}  // namespace

later_erasures::later_erasures(const origin::stored_keys& keys, operators_word word)
    : map_(map_in(keys)), verdict_(word.waives ? cluster::list_waived : cluster::list_missing) {
  for (const cluster::page_id id : map_.revocation_pages()) {
    if (const auto page = keys.find(origin::page_key(id)); page != keys.end()) {
      pages_.emplace(id, share(page->second));
    }
  }
  if (!word.list) {
    return;
  }
  const bool began_later = word.list->lost_before_epoch > map_.unnamed_before_epoch();
  if (began_later) {
    log::warn("your list of revocations is not whole",
              {{"cause", "it was begun after a later restore had done without one"}});
  }
  word.is_current && !began_later ? add_whole(*std::move(word.list)) : add(*std::move(word.list));
}

void later_erasures::add(cluster::revocation_backup list) {
  list_.merge(std::move(list));
}

void later_erasures::add_original(const cluster::node_entry& node, cluster::revocation_backup list) {
  const auto was = std::ranges::find(map_.nodes(), node.name(), &cluster::node_entry::name);
  const bool had_left =
      was != map_.nodes().end() && (was->state() == cluster::removed || cluster::has_left(*was, node));
  // A store that was itself waiting for a list has no more than it was given.
  had_left || map_.doubted_before_epoch() != 0 ? add(std::move(list)) : add_whole(std::move(list));
}

void later_erasures::add_whole(cluster::revocation_backup list) {
  const bool is_of_old_release = !map_.has_requirements() && pages_.empty();
  if (is_of_old_release && list.entries.size() == old_max_entries && list.pages.empty()) {
    add({forgotten_lifts({map_.revocations(), {}}, {list.entries, list.pages})});
  }
  add(std::move(list));
  verdict_ = cluster::list_whole;
}

std::function<bool(member_id, match_id)> later_erasures::erased_since() const {
  return [then = opened_list(map_.revocations(), pages_), now = opened_list(list_.entries, list_.pages)](
             member_id member, match_id match) {
    const auto is_later = [&](member_id key) { return now.date_of(key) > then.date_of(key); };
    return is_later(cluster::erasure_key(member)) || is_later(cluster::erasure_key(member, match));
  };
}

}  // namespace touchline::backup
