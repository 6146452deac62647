// People who watch a broadcast with the real player and change their choices, and an operator who reads the
// totals. Each checks every answer against the five promises of docs/guarantees.md, and fails the test.
#pragma once

#include "end_to_end/broadcast.h"
#include "model/tunables.h"
#include "player/viewer.h"

namespace touchline::testing {

class audience {
 public:
  /// What has been checked.
  struct counts {
    std::uint64_t segments = 0;
    std::uint64_t plain = 0;
    std::uint64_t playlists = 0;
    std::uint64_t changes = 0;
    std::uint64_t moves = 0;  // segments that came from another machine than the last
    std::uint64_t totals = 0;
    millis longest_wait_ms = 0;

    bool operator==(const counts&) const = default;
  };

  audience(whole_cluster& servers, const broadcast& sent);
  ~audience();

  void join(player::player_kind kind);
  /// Beyond the faults that a cluster survives, video may be late. Every answer must still be right.
  void excuse_lateness() { judges_lateness_ = false; }
  /// Once the match has ended and the cluster is healthy: all must have had all of it, and the bill is exact.
  void leave_and_check_the_bill();

  [[nodiscard]] const counts& seen() const { return seen_; }

 private:
  class person;
  using by_sponsor = std::map<std::string, std::uint64_t>;

  void check_events(segment_number number, const util::json& descriptor);
  /// Since the segment was confirmed to its encoder.
  [[nodiscard]] millis age_ms(segment_number number, millis at_ms) const;
  void read_totals();
  void check_totals(const util::json& totals);

  whole_cluster& servers_;
  util::scheduler& clock_ = servers_.clients();
  const broadcast& sent_;
  player::viewer_group group_;
  std::vector<std::unique_ptr<person>> people_;
  std::map<segment_number, std::size_t> events_shown_;
  by_sponsor acknowledged_;
  by_sponsor billed_;
  std::vector<millis> confirmed_ms_;  // of each impression
  bool judges_lateness_ = true;
  counts seen_;
  util::timer audits_{clock_};
};

}  // namespace touchline::testing
