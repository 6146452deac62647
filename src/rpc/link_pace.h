// How well an open connection keeps up with what is written to it, judged from samples of its progress.
#pragma once

#include <cstdint>

#include "util/types.h"

namespace touchline::rpc {

/// Both are since the connection began.
struct write_progress {
  std::uint64_t written_bytes = 0;  // those that still wait in this host included
  std::uint64_t acknowledged_bytes = 0;
};

class link_pace {
 public:
  /// A connection falls *behind* when bytes that were written this long ago are unacknowledged, and stays so
  /// until
  /// it is idle. The time allows for a far peer and one lost packet.
  static constexpr millis behind_after_ms = 500;
  /// It is *stalled* once it has had bytes to deliver for this long, and none has been acknowledged.
  static constexpr millis stalled_after_ms = 1500;

  void sample(const write_progress& now, millis now_ms) {
    if (idle() || now.acknowledged_bytes != last_.acknowledged_bytes) {
      moved_ms_ = now_ms;
    }
    if (now.acknowledged_bytes >= mark_bytes_) {
      mark_bytes_ = now.written_bytes;
      marked_ms_ = now_ms;
    }
    last_ = now;
    sampled_ms_ = now_ms;
    behind_ = !idle() && (behind_ || now_ms - marked_ms_ >= behind_after_ms);
  }

  /// All that was written has been acknowledged.
  [[nodiscard]] bool idle() const { return last_.acknowledged_bytes >= last_.written_bytes; }
  [[nodiscard]] bool behind() const { return behind_; }
  [[nodiscard]] bool stalled() const { return sampled_ms_ - moved_ms_ >= stalled_after_ms; }

 private:
  write_progress last_;
  millis sampled_ms_ = 0;
  millis moved_ms_ = 0;
  std::uint64_t mark_bytes_ = 0;  // all that had been written at `marked_ms_`
  millis marked_ms_ = 0;
  bool behind_ = false;
};

}  // namespace touchline::rpc
