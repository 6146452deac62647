// Writes the segments that this machine has delivered to the sessions' replicas, one batch a shard.
//
// A delivery waits for one whole period first. By then a player that sends receipts has acknowledged it, so
// the count of unacknowledged deliveries does not rise and fall with every segment.
// From before its sending until then the partition is marked, so that a count which lacks it says so
// (model/delivery_mark.h). The mark stands for as long as anything holds it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "sessions/client/quorum_client.h"
#include "sessions/model/delivery_mark.h"
#include "sessions/model/record.h"

namespace touchline::sessions {

class delivery_writer {
 public:
  using place = std::pair<shard_id, match_id>;

  delivery_writer(util::scheduler& clock, quorum_caller& quorum, std::uint64_t random)
      : clock_(clock), quorum_(quorum), writer_(static_cast<std::uint32_t>(random)), timer_(clock) {}

  /// As session_store::expect_delivery.
  [[nodiscard]] std::shared_ptr<void> expect(match_id match, session_id session);
  void add(match_id match, session_id session, impression delivered, std::function<void()> on_stored);
  /// As edge_sessions::hurry_deliveries.
  bool hurry();

  void hold_mark(const place& where);
  void release_mark(const place& where);
  /// These two need the mark to be held.
  [[nodiscard]] int holds_on_mark(const place& where) const { return marked_.at(where).holds; }
  [[nodiscard]] delivery_mark mark_of(const place& where) const {
    return {writer_, marked_.at(where).serial, true};
  }

 private:
  struct unstored {
    absl::flat_hash_map<session_key, run_list> runs;
    std::vector<std::function<void()>> on_stored;
  };
  using deliveries = std::map<place, unstored>;
  struct held_mark {
    int holds = 0;  // never 0
    std::uint64_t serial = 0;
  };
  struct pending_mark {
    shard_id shard = 0;
    wire::batch batch;
  };

  void mark(const place& where, bool unstored);
  void send_mark(const pending_mark& pending);
  [[nodiscard]] millis period_ms() const;
  void schedule();
  void end_period_at(millis at_ms);
  void write_due();
  void write(const place& where, unstored due);
  void write_with_next(const place& where, const unstored& failed);

  util::scheduler& clock_;
  quorum_caller& quorum_;
  std::uint32_t writer_;
  bool hurried_ = false;
  std::uint64_t marks_ = 0;
  std::map<place, held_mark> marked_;
  deliveries this_period_;
  deliveries last_period_;
  std::vector<pending_mark> failed_marks_;
  util::timer timer_;
  std::shared_ptr<delivery_writer*> self_ = std::make_shared<delivery_writer*>(this);
};

}  // namespace touchline::sessions
