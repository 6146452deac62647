// Records packed end to end: the one form that they have in rounds, in repairs, in the log and in snapshots.
// A viewer's part of a round takes 19 bytes, or about 24 once the preferences have changed.
//
//   record  = key:12 bytes, [control], version, [choice, unless version is 0], number of runs, run...
//   control = 2^53 (which no version reaches), length, a wire::session_control
//   run     = gap since the last run, length - 1, version XOR the record's, sponsor
//
// A member's record lies among the sessions' records:
//
//   member  = key:12 bytes, 2^53 + 1, the erasure's stamp, first_unclaimed, list of open, list of removed
//             or the same with 2^53 + 2, and then the number of claimed ranges, (first, last)...
//   list    = number of entries, (joined_segment, the join's stamp, the session's shard, its key:12 bytes)...
//
// So do the partition's marks, whose keys say what they are:
//
//   mark    = key:12 bytes, [2^53, length, a wire::partition_mark], 0, 0
//
// Numbers are varints. Format 1 is the same without `control`, `member` and `mark`.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sessions/model/member_sessions.h"
#include "sessions/model/partition_mark.h"
#include "sessions/model/record.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

constexpr std::size_t packed_key_bytes = 12;

void pack(std::string& out, const session_key& key, const preferences& chosen,
          std::span<const run> runs = {});
void pack(std::string& out, const session_key& key, const record& whole);
void pack_member(std::string& out, const session_key& key, const member_sessions& added,
                 std::span<const member_session> removed = {});
void pack_mark(std::string& out, const partition_mark& mark);

/// The replica did not take some of the batch's runs.
inline bool has_refusal(const wire::answer& answer) {
  return std::ranges::any_of(answer.updates(), &wire::record_update::has_refused_from);
}

class record_reader {
 public:
  explicit record_reader(std::string_view packed);

  /// False at the end, and at the first malformed record.
  bool next();
  [[nodiscard]] const session_key& key() const { return key_; }
  /// Empty unless it is a session's record.
  [[nodiscard]] const record& value() const { return value_; }
  /// Nothing unless it is a member's record.
  [[nodiscard]] const std::optional<member_update>& member() const { return member_; }
  /// Nothing unless it is a mark.
  [[nodiscard]] const std::optional<partition_mark>& mark() const { return mark_; }

 private:
  bool read_key(session_key& key);
  bool read_member(bool has_claims);
  bool read_ranges(segment_ranges& ranges);
  bool read_list(member_session_list& sessions);
  bool read_session(std::uint64_t version);
  bool read_message(std::string& encoded);
  bool take_control(std::string_view encoded);
  bool read_run(std::uint64_t& from);

  google::protobuf::io::CodedInputStream input_;
  session_key key_;
  record value_;
  std::optional<member_update> member_;
  std::optional<partition_mark> mark_;
};

}  // namespace touchline::sessions
