// Whether and how an etcd member may start: a pure function of its disk and of what the others say.
//
// Raft is safe only while every voter remembers its votes and entries. So:
// - If the others have a quorum, the member joins them again, empty and under a new id.
// - A log that is provably as the member left it may vote at once.
// - Any other log may have gone back in time. It waits until every member has shown its own, or all but one
//   of five, and then only the newest ones start, so that every possible quorum holds the newest of all.
// - The power may have failed while the members were changing, so the logs may name other voters than the
// map.
//   Those that have started then say whom they need, and the same rules choose among those.
// - An empty disk never votes, except to found etcd. That needs every member present and never used.
//   A founder that falls behind the others still founds it, so that it needs only one of them.
//   After a restore, a majority that have been restored do without those that are absent.
// - An operator may vouch for a log, unless the edges have seen more of it than there is (origin_witness.h).
// - On an operator's word, the members in reach *compare* their logs. Each first promises, on its disk, to
//   wait for all the others that it has seen, even if they fall silent. Then one of two things happens:
//   - If every log is running and names the same voters, empty members take their old votes back. Only as
//   many
//     do as make a quorum, so an election needs every log, and the newest wins it.
//   - Otherwise the logs all stop and show themselves. The newest, which may be a standby's, goes on as
//   etcd's
//     only voter, unless those that are absent could be a quorum.
// - A member that only remembers such a promise goes by the other rules again, once it can see that none of
//   those that took part has gone on alone.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "origin/etcd/etcd_log.h"
#include "util/types.h"

namespace touchline::origin {

enum class member_phase : std::uint8_t {
  // It waits to start, with a disk that:
  unused,    // has never been part of etcd
  founding,  // is unused, and has seen that all the others are
  emptied,   // has lost its log
  doubtful,  // has a log that may be a restored copy
  intact,    // has the log that it last ran with
  // Or:
  running,  // without a quorum
  working,  // with a quorum
  stopped,  // refuses connections
  silent,   // is frozen or out of reach, and may well be working
};

/// What has become of `recover trust-disk`.
enum class disk_trust : std::uint8_t { none, awaits_edges, granted, refused };

constexpr std::string_view awaited_trust_problem =
    "The disk is trusted once the origin beside it has heard the edges, which know how far its log went. "
    "Start "
    "them.";
constexpr std::string_view refused_trust_problem =
    "This disk has gone back in time, since its log once went further. Start the absent members, which may "
    "alone hold confirmed writes. To give those up, run 'touchline recover follow-survivor' here.";

struct member_report {
  std::string name;
  member_phase phase = member_phase::silent;
  log_position last;  // if it waits with a log
  /// If it is founding: a random number, which makes this etcd's id differ from any earlier one's.
  std::uint64_t founding_id = 0;
  /// Known only to the member itself: this very process saw that every member was unused. So the member has
  /// never voted, which a disk cannot prove, since it may be a restored copy.
  bool saw_all_unused = false;
  bool restored = false;  // from a backup, and it has not started since
  bool learner = false;   // by the map
  /// If it is running: the voters that its log names, and for how long it has been seen to run.
  std::vector<std::string> voters;
  millis running_ms = 0;
  /// If logs are being compared: the members that it has promised to wait for, and itself.
  std::set<std::string> compared;
  /// This very process was told to follow the survivor, or has seen one that was. A promise that is only
  /// remembered draws nobody in, since etcd may have worked since.
  bool asking = false;
  std::set<std::uint64_t> member_ids;   // if it is running: all that its log names
  disk_trust trust = disk_trust::none;  // known only to the member itself
};

enum class startup_step : std::uint8_t {
  wait,
  rejoin,
  start_from_log,
  start_alone,
  take_vote_back,
  agree_to_found,
  found
};

startup_step next_step(const member_report& self, const std::vector<member_report>& others, millis waited_ms);

/// What a member that agrees to found takes for its own: the greatest that any has. 0 if none has one.
std::uint64_t common_founding_id(const std::vector<member_report>& others);

/// What `compared` is to become. It is empty until some member is `asking`, and then it only grows.
std::set<std::string> next_compared(const member_report& self, const std::vector<member_report>& others);

/// For an operator, when the step is to wait: why, and the mend.
std::string why_waiting(const member_report& self, const std::vector<member_report>& others);

}  // namespace touchline::origin
