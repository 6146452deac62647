// What one viewer costs the event loop: its share of all that the loop does, whether that is parts, sound,
// playlists, leases or receipts. What callers cost as they connect and join is left out.
//
// It is processor time, stretched as much as writes are. The time for which the loop is awake would not do:
// one that is often kept from its core sleeps through most of that, until it is almost full.
#pragma once

#include <array>
#include <cstdint>

#include "util/types.h"

namespace touchline::edge {

class loop_cost {
 public:
  /// That many responses took that long, and that much of it on a processor.
  void wrote(std::uint32_t responses, millis elapsed_ms, double processor_ms);
  void segment_sent(millis duration_ms) { writes_.video_ms += static_cast<double>(duration_ms); }
  /// The first two are the loop's totals since its start.
  void end_period(double processor_ms, std::uint64_t connections, std::uint32_t viewers);

  /// The viewers who would keep the loop busy for that share of the time. It is no fewer than it has, since
  /// nobody is turned out, and has no bound while the loop's time is mostly fixed cost.
  [[nodiscard]] std::uint32_t viewers_in(double share) const;
  /// Of processor, for one response.
  [[nodiscard]] double write_ms() const { return write_ms_; }

 private:
  struct writes {
    double responses = 0;
    double elapsed_ms = 0;
    double processor_ms = 0;
    double video_ms = 0;
  };

  writes writes_;  // of the period under way
  // As of the last.
  double processor_ms_ = 0;
  std::uint64_t connections_ = 0;
  std::uint32_t viewers_ = 0;
  double write_ms_ = 0;
  double stretch_ = 1;
  /// The newest first. The highest counts, since bursts vary and whoever has been admitted stays.
  std::array<double, 5> shares_each_{};
};

}  // namespace touchline::edge
