// How long connections take to download their segments: from the hand-off until the client's host has
// acknowledged all of one. A link that they share makes even the fastest of them slower than they have been.
// Viewers' own lines, however slow or unsteady, do not.
//
// Each viewer counts once, with the latest download of any of its connections, and for its bytes so that
// sound does not hide video.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "util/types.h"

namespace touchline::congestion {

struct download_stats {
  millis median_ms = 0;  // of the last 2 s
  std::size_t samples = 0;
  /// The fastest quarter of viewers take no longer than this.
  millis fastest_quarter_ms = 0;
  /// The same without any connection's first download. Nothing if there are no others.
  std::optional<millis> settled_quarter_ms;
  /// The fastest quarter have been much quicker before, and more than one viewer shows it.
  bool slowed = false;
  /// What they would take at the speed of the fastest one.
  millis at_fastest_ms = 0;
  /// The share of the time for which the link is busy, however many bursts a period has. 0 unless they have
  /// clearly slowed: until then their speed is not the link's.
  double busy_share = 0;
  std::size_t unacknowledged_bytes = 0;  // an estimate
};

class download_times {
 public:
  struct download {
    const void* connection = nullptr;
    std::uint64_t offset = 0;  // among its connection's bytes, which start again with each client
    std::size_t bytes = 0;
    millis took_ms = 0;
    std::uint32_t viewer = 0;  // 0 if it is not known
  };

  void ended(const download& whole, millis now_ms);
  /// One that is under way counts once it has taken longer than its connection's last, or else than most.
  [[nodiscard]] download_stats stats(std::span<const download> under_way, millis now_ms) const;
  /// Some viewer's last download took long enough for its place in a burst to matter.
  [[nodiscard]] bool has_slow_lines(millis now_ms) const;
  /// Of that viewer's last download. Nothing if none is remembered.
  [[nodiscard]] std::optional<millis> last_ms(std::uint32_t viewer) const;

 private:
  struct record {
    download latest;
    millis ended_ms = 0;
    // At about that size. Round trips take as long for fewer bytes, so neither says enough alone.
    millis best_ms = 0;
    double best_ms_per_byte = 0;
    bool first = true;

    /// What the latest would have taken at its connection's best.
    [[nodiscard]] millis quickest_ms() const;
  };
  struct transfer {
    millis began_ms = 0;
    millis ended_ms = 0;
    double bytes = 0;
  };
  using records = absl::flat_hash_map<const void*, record>;

  static void add(records& to, const download& next, millis now_ms);
  /// A browser spreads its downloads over several connections, which share one line.
  static void keep_latest_of_each_viewer(records& all);
  [[nodiscard]] double busy_share(millis now_ms) const;

  records records_;
  std::deque<transfer> transfers_;  // every recent download, by its end
  absl::flat_hash_map<std::uint32_t, transfer> by_viewer_;
  millis slow_until_ms_ = 0;
  millis swept_ms_ = 0;
};

}  // namespace touchline::congestion
