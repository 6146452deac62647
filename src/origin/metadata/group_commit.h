// Sends the writes of several matches to etcd as one. A write costs etcd far more than its bytes do, so the
// busier the origin, the less each costs. Each keeps its own conditions, and holds or fails by itself.
//
// Only a few groups are open at once. Other writes wait here, where video goes before events, and where one
// that has waited too long fails without costing etcd anything.
//
// While many matches are sending tracking, each batch of it is held back a little. A publisher sends its next
// only once it is answered, so its batches become fewer and larger, which leaves time to catch up after an
// outage.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <set>

#include "model/types.h"
#include "origin/etcd/etcd.h"
#include "util/scheduler.h"

namespace touchline::origin {

bool writes_video(match_id match, const transaction& work);

class group_commit {
 public:
  using sender = std::function<void(transaction, etcd::callback)>;

  group_commit(util::scheduler& clock, sender send);

  /// `work` writes only this match's records. `round_trip_ms` is the least that a write takes.
  void run(match_id match, transaction work, etcd::callback done, millis round_trip_ms);
  /// Any origin has stored a batch of this match's events.
  void note_batch(match_id match) { busy_matches_.insert(match); }
  /// Those that sent events in the last whole second.
  [[nodiscard]] std::size_t busy_matches() const { return busy_count_; }
  [[nodiscard]] millis tracking_hold_ms() const { return tracking_hold_ms_; }

 private:
  enum urgency : std::uint8_t { video, events, tracking };

  struct write {
    match_id match = 0;
    transaction work;
    etcd::callback done;
    millis since_ms = 0;
  };

  [[nodiscard]] millis hold_ms(urgency kind) const { return kind == tracking ? tracking_hold_ms_ : 0; }
  /// Until the first write of that kind may go. Nothing if there is none.
  [[nodiscard]] std::optional<millis> wait_ms(urgency kind) const;
  void send_due();
  void fail_expired();
  std::vector<write> take_group();

  util::scheduler& clock_;
  sender send_;
  std::array<std::deque<write>, 3> waiting_;  // by urgency
  int open_ = 0;
  millis round_trip_ms_ = 0;
  util::timer expiry_;
  util::timer gathering_;
  util::timer tracking_due_;
  std::set<match_id> busy_matches_;  // in this second
  std::size_t busy_count_ = 0;
  millis tracking_hold_ms_ = 0;
  util::timer census_;
};

}  // namespace touchline::origin
