// Sees that each ended match with an archive has a replay bill (model/replay.h) for new sessions to join. A
// bill is opened before the one before it closes.
#pragma once

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

constexpr millis day_ms = 86'400'000;
/// From a bill's opening to its end.
constexpr millis replay_bill_ms = 31 * day_ms;

class replay_bills {
 public:
  explicit replay_bills(publish_queue& requests);

 private:
  void open_one();

  publish_queue& requests_;
  bool opening_ = false;
  util::timer timer_;
};

}  // namespace touchline::origin
