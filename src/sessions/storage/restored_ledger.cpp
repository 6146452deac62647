#include "sessions/storage/restored_ledger.h"

#include "sessions/model/record_codec.h"
#include "sessions/storage/disk_keys.h"
#include "sessions/storage/partition.h"

namespace touchline::sessions {
namespace {

using action = store::edit::action;

void forget_in(partition& contents, segment_number next_segment,
               const std::function<bool(member_id)>& is_erased) {
  const std::string held = contents.pack_all();
  std::string removals;
  for (record_reader reader(held); reader.next();) {
    if (const std::optional<member_update>& member = reader.member(); member && !member->added.open.empty()) {
      pack_member(removals, reader.key(), {.first_unclaimed = next_segment, .erased = member->added.erased},
                  member->added.open);
    } else if (const member_id viewer = reader.value().control->viewer.known_member();
               viewer != 0 && is_erased(viewer)) {
      pack(removals, reader.key(), record{.control = control_ref({.viewer = {erased_member}})});
    }
  }
  contents.merge(removals);
}

}  // namespace

void forget_members(store::sqlite_file& ledger, const std::map<match_id, segment_number>& next_segments,
                    const std::function<bool(member_id, match_id)>& is_erased) {
  std::map<partition_id, std::vector<std::string>> logs;
  for (const store::item& each : ledger.read(disk_keys::make(disk_keys::snapshot), store::fetch::keys)) {
    logs.try_emplace(disk_keys::partition_of(each.key));
  }
  for (store::item& each : ledger.read(disk_keys::make(disk_keys::log), store::fetch::values)) {
    logs[disk_keys::partition_of(each.key)].push_back(std::move(each.value));
  }
  for (const auto& [name, log] : logs) {
    const auto [shard, match] = name;
    const std::string snapshot_key = disk_keys::make(disk_keys::snapshot, shard, match);
    partition contents;
    for (const store::item& snapshot : ledger.read(snapshot_key, store::fetch::values)) {
      contents.merge(snapshot.value);
    }
    for (const std::string& records : log) {
      contents.merge(records);
    }
    forget_in(contents, next_segments.contains(match) ? next_segments.at(match) : 0,
              [&, id = match](member_id member) { return is_erased(member, id); });
    wire::summary brief = contents.summary();
    brief.clear_buckets();
    ledger.commit(std::vector<store::edit>{
        {action::put, snapshot_key, contents.pack_all()},
        {action::put, disk_keys::make(disk_keys::summary, shard, match), brief.SerializeAsString()}});
  }
  ledger.commit(std::vector<store::edit>{{action::erase_prefix, disk_keys::make(disk_keys::log)}});
}

}  // namespace touchline::sessions
