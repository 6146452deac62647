// The records of sessions and of members, and the marks, for one match in one shard.
// Counts by sponsor and a digest of each bucket of sessions are kept up as records merge. So reporting totals
// reads no session, and two replicas that agree find that out in half a kilobyte.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sessions/model/member_sessions.h"
#include "sessions/model/partition_mark.h"
#include "sessions/model/record.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

constexpr std::size_t bucket_count = 64;

inline std::size_t bucket_of(const session_key& key) {
  return key.low % bucket_count;
}

/// Equal contents have equal digests, and an empty bucket's is 0.
using bucket_digests = std::array<std::uint64_t, bucket_count>;

struct merge_options {
  /// Gets an update for each record whose preferences are newer here, or whose session has ended.
  wire::answer* answer = nullptr;
  /// The runs and deliveries are fresh, and are refused past a session's end. Needs `answer`.
  bool from_viewers = false;
  /// New acknowledgements are refused for every session. Once a bill has been begun, repeats are as well.
  bool receipts_closed = false;
};

class partition {
 public:
  /// True if it learned anything.
  bool merge(std::string_view records, const merge_options& options = {});
  /// What stands in the way of the reservation in the first of the records.
  [[nodiscard]] std::optional<wire::conflict> conflict_with(std::string_view records,
                                                            std::uint64_t emptied_mark = 0) const;

  [[nodiscard]] const record* find(const session_key& key) const;
  /// The open session with that key, of any member. It searches every member's record.
  [[nodiscard]] std::optional<session_id> find_listed(const session_key& key) const;
  [[nodiscard]] const bucket_digests& digests() const { return digests_; }
  [[nodiscard]] wire::summary summary() const;
  /// Rises whenever it learns that a member has been erased.
  [[nodiscard]] std::uint64_t erasures() const { return erasures_; }

  /// What is held for the sessions and members that `records` name.
  [[nodiscard]] std::string pack_named(std::string_view records) const;
  /// Answers a break_records query.
  [[nodiscard]] std::string pack_breaks(const wire::batch& asked) const;
  void pack_bucket(std::size_t bucket, std::string& out) const;
  [[nodiscard]] std::string pack_all() const;
  /// True for 0, which stands for the runs as they are now.
  [[nodiscard]] bool holds_whole_bill(std::uint32_t bill) const;
  /// Answers an all_runs query.
  void list_runs(const wire::batch& asked, wire::answer& out) const;
  /// Answers an audience_page query.
  void list_audience(const wire::batch& asked, wire::answer& out) const;
  /// Answers a stretch_counts or delivery_counts query.
  void count_stretches(const wire::batch& asked, wire::answer& out) const;

 private:
  /// Of a kind that a partition has only one of.
  template <class Mark>
  [[nodiscard]] const Mark* find_mark() const {
    const auto found = marks_.find(key_of(Mark{}));
    return found == marks_.end() ? nullptr : &std::get<Mark>(found->second);
  }
  bool merge_mark(const partition_mark& given);
  bool merge_member(const session_key& key, const member_update& given);
  bool merge_control(const session_key& key, control_ref& held, const control_ref& given);
  bool merge_preferences(const session_key& key, preferences& held, const preferences& given);
  bool merge_runs(const session_key& key, run_list& held, const run_list& given);
  /// For the runs from index `from` on. `sign` is 1 as they enter the partition, and -1 as they leave it.
  void account(const session_key& key, std::span<const run> runs, std::size_t from, int sign);

  // By node, since a flat table of records this large is a third empty, and leaves holes as it grows.
  std::array<absl::node_hash_map<session_key, record>, bucket_count> buckets_;
  std::array<absl::node_hash_map<session_key, member_sessions>, bucket_count> members_;
  absl::flat_hash_map<session_key, partition_mark> marks_;
  bucket_digests digests_{};
  std::uint64_t erasures_ = 0;
  std::vector<std::uint64_t> by_sponsor_;
  std::map<std::uint32_t, std::uint64_t> impressions_by_bill_;
};

/// All zero if the summary has none.
bucket_digests digests_in(const google::protobuf::RepeatedField<std::uint64_t>& buckets);

}  // namespace touchline::sessions
