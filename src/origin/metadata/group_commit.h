// Sends the writes of several matches to etcd as one. A write costs etcd far more than its bytes do, so the
// busier the origin, the less each costs. Each keeps its own conditions, and holds or fails by itself.
//
// Only a few groups are open at once. Other writes wait here, where video goes before events, and where one
// that has waited too long fails without costing etcd anything.
#pragma once

#include <array>
#include <deque>
#include <functional>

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

 private:
  enum urgency : std::uint8_t { video, events };

  struct write {
    match_id match = 0;
    transaction work;
    etcd::callback done;
    millis expires_ms = 0;
  };

  void send_due();
  void fail_expired();
  std::vector<write> take_group();

  util::scheduler& clock_;
  sender send_;
  std::array<std::deque<write>, 2> waiting_;  // by urgency
  int open_ = 0;
  millis round_trip_ms_ = 0;
  util::timer expiry_;
  util::timer gathering_;
};

}  // namespace touchline::origin
