// What each kind of the event loop's work is timed to cost.
//
//   viewers   reading requests, writing responses, and handing out composites
//   callers   handshakes with their first requests, joins, and whatever else runs in spare time
//   peers     other nodes' messages. Both of the above bring them, and pay for them in proportion.
//
// Times are those for which the work held the loop, so they rise when a neighbour takes the processor. The
// time for which the loop is awake would not do: one that is often kept from its core sleeps through most of
// that, until it is almost full.
#pragma once

#include <algorithm>
#include <cstdint>

#include "edge/delivery/viewer_table.h"
#include "edge/load/limits.h"
#include "edge/load/viewer_link.h"
#include "edge/load/write_cost.h"

namespace touchline::edge {

class processor_budget {
 public:
  processor_budget(const viewer_link& link, const viewer_table& viewers) : link_(link), viewers_(viewers) {}

  void burst_began() { writes_.begin_burst(viewers_.watching()); }
  /// That many responses took that long, and that much of it on a processor.
  void wrote(std::uint32_t responses, millis elapsed_ms, double processor_ms);
  void segment_sent(millis duration_ms, bool plain);
  /// Other threads composited for that long in it.
  void end_period(double compositing_ms);

  /// That part of the viewers have stock players, and that part have sound that is apart from their video.
  [[nodiscard]] loop_costs costs(double stock_share, double sound_share) const;
  /// Who were watching when the last period ended.
  [[nodiscard]] std::uint32_t served() const { return served_; }
  /// Of a period, for all that one viewer needs. 0 until that has been timed.
  [[nodiscard]] double viewer_ms() const;
  [[nodiscard]] double handshake_ms() const { return handshakes_.each_ms(); }
  [[nodiscard]] millis time_to_write_ms(std::size_t responses) const {
    return writes_.time_for_ms(responses);
  }
  /// As write_cost::denied_ms().
  [[nodiscard]] millis denied_ms() const { return writes_.denied_ms(viewers_.watching()); }
  /// What its viewers need of the loop in a period.
  [[nodiscard]] double viewers_ms() const;
  /// For reading and answering one more request for a segment. A stalled encoder does not change it.
  [[nodiscard]] double segment_ms() const { return segments_.each_ms(); }
  [[nodiscard]] int responses_in(millis span_ms) const { return writes_.responses_in(span_ms); }
  /// Of processor, for one response.
  [[nodiscard]] double write_ms() const { return write_ms_; }
  /// A plain segment takes as long to write as any other. So it is worth sending only while writing is the
  /// smaller part of what a viewer costs, as it is not with real video.
  [[nodiscard]] bool plain_saves_time() const { return plain_saves_time_; }

 private:
  struct period {
    double responses = 0;
    double processor_ms = 0;
    double segments = 0;
    double video_ms = 0;
    bool some_plain = false;
  };

  /// Totals since the start, or the difference of two readings.
  struct reading {
    double processor_ms = 0;
    io::class_times by_class{};
    double connections = 0;

    [[nodiscard]] reading since(const reading& before) const;
    [[nodiscard]] io::class_time of(std::initializer_list<util::priority> levels) const;
  };

  /// A mean that gives less weight to the past.
  struct cost {
    double ms = 0;
    double count = 0;

    void add(double more_ms, double more, double kept) {
      *this = {(ms * kept) + more_ms, (count * kept) + more};
    }
    [[nodiscard]] double each_ms() const { return ms / std::max(count, 1.0); }
  };

  [[nodiscard]] double at_least_a_write(const cost& of_viewers) const;
  [[nodiscard]] reading read() const;

  const viewer_link& link_;
  const viewer_table& viewers_;
  write_cost writes_;

  period period_;  // under way
  // As of the last.
  reading period_began_;
  std::uint32_t served_ = 0;
  double write_ms_ = 0;
  cost besides_writing_;  // with their overlays
  bool plain_saves_time_ = false;
  cost viewers_alone_;
  cost viewers_with_peers_;
  cost segments_;
  cost handshakes_;
};

}  // namespace touchline::edge
