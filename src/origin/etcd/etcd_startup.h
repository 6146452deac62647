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
// - On an operator's word, the members in reach all stop voting and compare their logs. The newest, which may
//   be a standby's, goes on as etcd's only voter, unless those that are absent could be a quorum.
//   It first hears from each of the rest that they will wait for it, even if it falls silent.
#pragma once

#include <cstdint>
#include <set>
#include <string>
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
  /// If logs are being compared: the members whose logs it waits for.
  std::set<std::string> compared;
};

enum class startup_step : std::uint8_t { wait, rejoin, start_from_log, start_alone, agree_to_found, found };

startup_step next_step(const member_report& self, const std::vector<member_report>& others, millis waited_ms);

/// What a member that agrees to found takes for its own: the greatest that any has. 0 if none has one.
std::uint64_t common_founding_id(const std::vector<member_report>& others);

/// Whether any member has been told to follow the survivor. All who see that join in.
bool compares_logs(const member_report& self, const std::vector<member_report>& others);

/// An empty member can take its old vote back and give it to the one survivor, which then need not stop. That
/// would pass over a standby's log, and there is a standby only while the members are even in number.
bool may_vote_for_survivor(const member_report& self, const std::vector<member_report>& others);

/// The members that are seen to have a log, whether they wait or run.
std::set<std::string> log_holders(const member_report& self, const std::vector<member_report>& others);

/// For an operator, when the step is to wait: why, and the mend.
std::string why_waiting(const member_report& self, const std::vector<member_report>& others);

}  // namespace touchline::origin
