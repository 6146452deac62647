#include "sessions/storage/restored_ledger.h"

#include "sessions/client/member_record.h"
#include "sessions/model/record_codec.h"
#include "sessions/model/segment_ranges.h"
#include "sessions/storage/disk_keys.h"
#include "sessions/storage/partition.h"

namespace touchline::sessions {
namespace {

using action = store::edit::action;
using erasure_test = std::function<bool(member_id)>;

/// Every partition of the ledger, with its rows of the log.
std::map<partition_id, std::vector<std::string>> logs_in(store::sqlite_file& ledger) {
  std::map<partition_id, std::vector<std::string>> logs;
  for (const store::item& each : ledger.read(disk_keys::make(disk_keys::snapshot), store::fetch::keys)) {
    logs.try_emplace(disk_keys::partition_of(each.key));
  }
  for (store::item& each : ledger.read(disk_keys::make(disk_keys::log), store::fetch::values)) {
    logs[disk_keys::partition_of(each.key)].push_back(std::move(each.value));
  }
  return logs;
}

std::string snapshot_key(const partition_id& name) {
  return disk_keys::make(disk_keys::snapshot, name.first, name.second);
}

partition load(store::sqlite_file& ledger, const partition_id& name, const std::vector<std::string>& log) {
  partition contents;
  for (const store::item& snapshot : ledger.read(snapshot_key(name), store::fetch::values)) {
    contents.merge(snapshot.value);
  }
  for (const std::string& records : log) {
    contents.merge(records);
  }
  return contents;
}

void add_session(match_earnings& match, const session_key& key, const record& held) {
  match_earnings::earner& session = match.sessions[key];
  add_ranges(session.earned, earned_by(held));
  if (const member_id viewer = held.control->viewer.known_member(); viewer != 0) {
    session.member = viewer;
  }
  if (session.member != 0) {
    match_earnings::earner& member = match.members[session_key::of(address_of(session.member, match.layout))];
    member.member = session.member;
    add_ranges(member.earned, session.earned);
  }
}

/// What the member's record gains in place of its open sessions.
member_sessions claims_of(const session_key& key, const member_sessions& held, const match_earnings& match,
                          const erasure_test& is_erased) {
  member_sessions gained{.erased = held.erased};
  if (const auto found = match.members.find(key); found != match.members.end()) {
    if (is_erased(found->second.member)) {
      gained.erased.time_ms += held.open.empty() && held.claimed.empty() ? 0 : 1;  // which empties the record
      return gained;
    }
    gained.claimed = found->second.earned;
  }
  for (const member_session& each : held.open) {
    if (const auto found = match.sessions.find(session_key::of(each.session));
        found != match.sessions.end()) {
      add_ranges(gained.claimed, found->second.earned);
    }
  }
  return gained;
}

/// Of the members who first joined after their own shard had been copied.
void add_missing_members(partition& contents, shard_id shard, const match_earnings& match,
                         const erasure_test& is_erased) {
  std::string added;
  for (const auto& [key, each] : match.members) {
    if (address_of(each.member, match.layout).shard == shard && !is_erased(each.member)) {
      pack_member(added, key, {.claimed = each.earned});
    }
  }
  contents.merge(added);
}

void forget_in(partition& contents, const match_earnings* earnings, segment_number next_segment,
               const erasure_test& is_erased) {
  const std::string held = contents.pack_all();
  std::string removals;
  for (record_reader reader(held); reader.next();) {
    const std::optional<member_update>& member = reader.member();
    if (member && earnings != nullptr) {
      pack_member(removals, reader.key(), claims_of(reader.key(), member->added, *earnings, is_erased),
                  member->added.open);
    } else if (member && !member->added.open.empty()) {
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

void add_earnings(store::sqlite_file& ledger, backup_earnings& earnings) {
  for (const auto& [name, log] : logs_in(ledger)) {
    const auto match = earnings.find(name.second);
    const std::string held = match != earnings.end() ? load(ledger, name, log).pack_all() : "";
    for (record_reader reader(held); reader.next();) {
      if (!reader.value().empty()) {
        add_session(match->second, reader.key(), reader.value());
      }
    }
  }
}

void forget_members(store::sqlite_file& ledger, const backup_earnings& earnings,
                    const std::map<match_id, segment_number>& next_segments,
                    const std::function<bool(member_id, match_id)>& is_erased) {
  for (const auto& [name, log] : logs_in(ledger)) {
    const auto [shard, match] = name;
    partition contents = load(ledger, name, log);
    const match_earnings* earned = earnings.contains(match) ? &earnings.at(match) : nullptr;
    const erasure_test is_erased_here = [&, id = match](member_id member) { return is_erased(member, id); };
    forget_in(contents, earned, next_segments.contains(match) ? next_segments.at(match) : 0, is_erased_here);
    if (earned != nullptr) {
      add_missing_members(contents, shard, *earned, is_erased_here);
    }
    wire::summary brief = contents.summary();
    brief.clear_buckets();
    ledger.commit(std::vector<store::edit>{
        {action::put, snapshot_key(name), contents.pack_all()},
        {action::put, disk_keys::make(disk_keys::summary, shard, match), brief.SerializeAsString()}});
  }
  ledger.commit(std::vector<store::edit>{{action::erase_prefix, disk_keys::make(disk_keys::log)}});
}

}  // namespace touchline::sessions
