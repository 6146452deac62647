// Writes the segments that this machine has delivered to the sessions' replicas, one batch a shard.
//
// They leave with the next wave (round_schedule.h), so they share its envelopes. One that is lost with its
// edge would void the rest of an ad, so an ad's take the next keepalive if their shard gets those. From
// before a delivery's sending until it is stored the partition is marked, so that a count which lacks it says
// so (model/delivery_mark.h). The mark stands for as long as anything holds it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "sessions/client/control_link.h"
#include "sessions/model/delivery_mark.h"
#include "sessions/model/record.h"

namespace touchline::sessions {

class delivery_writer {
 public:
  using place = std::pair<shard_id, match_id>;

  delivery_writer(util::scheduler& clock, control_link& control, std::uint64_t random)
      : clock_(clock), control_(control), writer_(static_cast<std::uint32_t>(random)) {}

  /// As session_store::expect_delivery.
  [[nodiscard]] std::shared_ptr<void> expect(match_id match, session_id session);
  void add(match_id match, session_id session, impression delivered, delivery_basis basis,
           std::function<void()> on_stored);
  /// As loop_sessions::hurry_deliveries.
  bool hurry();

  void hold_mark(const place& where);
  void release_mark(const place& where);
  /// These two need the mark to be held.
  [[nodiscard]] int holds_on_mark(const place& where) const { return marked_.at(where).holds; }
  [[nodiscard]] delivery_mark mark_of(const place& where) const {
    return {writer_, marked_.at(where).serial, true};
  }

 private:
  struct session_deliveries {
    run_list runs;
    segment_ranges redirected;
  };
  struct unstored {
    absl::flat_hash_map<session_key, session_deliveries> sessions;
    std::vector<std::function<void()>> on_stored;
    bool is_pressing = false;
  };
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
  void schedule();
  void write_waiting(bool only_pressing);
  void write(const place& where, unstored due);
  void write_with_next(const place& where, const unstored& failed);
  void tell_stored(const std::vector<std::function<void()>>& listeners);

  util::scheduler& clock_;
  control_link& control_;
  std::uint32_t writer_;
  bool hurried_ = false;
  std::uint64_t marks_ = 0;
  std::map<place, held_mark> marked_;
  std::map<place, unstored> waiting_;
  std::size_t listeners_ = 0;  // that have yet to run, wherever they are
  std::vector<std::function<void()>> to_tell_;
  std::vector<pending_mark> failed_marks_;
  util::timer wave_timer_{clock_};
  util::timer pressing_timer_{clock_};
  util::timer telling_timer_{clock_};
  std::shared_ptr<delivery_writer*> self_ = std::make_shared<delivery_writer*>(this);
};

}  // namespace touchline::sessions
