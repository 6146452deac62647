// How this machine is coping, for all matches together: at this moment, for the requests that it holds, and
// over windows of time, for placement.
//
// Costs are elapsed time and not processor time, so they rise when a neighbour takes the processor away.
#pragma once

#include <array>

#include "edge/delivery/link_meter.h"
#include "edge/delivery/viewer_table.h"
#include "edge/delivery/write_cost.h"
#include "model/tunables.h"
#include "util/utilisation_meter.h"

namespace touchline::edge {

class load_meter {
 public:
  load_meter(util::scheduler& clock, viewer_link& link, const viewer_table& viewers);

  /// The delivery queue had work for that long, and wrote that many responses.
  void wrote(std::uint32_t responses, millis elapsed_ms);
  /// It had work, and waited for the link or the write threads.
  void held_back(millis elapsed_ms) { held_back_ms_ += elapsed_ms; }
  link_meter& link() { return link_; }
  void request_read(millis age_ms);
  /// A new viewer's, which this machine kept waiting that long, to be accepted and for a handshake too.
  void first_request_read(millis unread_ms);
  /// A held request got its segment this long after the base arrived.
  void segment_sent(millis wait_ms);
  void plain_sent();

  [[nodiscard]] millis time_to_write_ms(std::size_t responses) const { return cost_.time_for_ms(responses); }
  /// Reading and writing alone take so much of the loop that it can afford nothing optional.
  [[nodiscard]] bool overloaded() const;
  /// It is overloaded, and has no time even for the overlays that most viewers share.
  [[nodiscard]] bool plain_only() const;
  /// The loop has hardly been idle for a whole period, whatever it is busy with. A burst alone can fill any
  /// shorter span.
  [[nodiscard]] bool saturated() const;
  /// Those who have just joined are so many, or wait so long to be read, that more would give up first.
  [[nodiscard]] bool busy() const;
  /// It can take no more viewers. Slow writes alone do not make it so, while everyone still gets an overlay.
  [[nodiscard]] bool full() const;

  /// Since the last call. The caller knows about compositing.
  placement::pressure take_window();

 private:
  static constexpr millis bucket_ms = 10;

  void note_overload();
  void limit_backlog();
  [[nodiscard]] bool writes_too_slow() const;
  [[nodiscard]] millis slowest_percent_ms() const;

  util::scheduler& clock_;
  viewer_link& connections_;
  link_meter link_;
  const viewer_table& viewers_;
  util::utilisation_meter busy_;

  write_cost cost_;
  millis overloaded_until_ms_ = 0;
  millis lagging_until_ms_ = 0;
  millis arrivals_slow_until_ms_ = 0;
  millis sending_plain_until_ms_ = 0;
  millis backlog_limited_ms_ = 0;
  bool was_plain_only_ = false;  // at the end of the last window

  millis write_ms_ = 0;
  millis held_back_ms_ = 0;
  std::array<std::uint32_t, (promised_ms / bucket_ms) + 1> waits_{};

  prometheus::Gauge& busy_gauge_ =
      util::gauge("touchline_loop_busy_ratio", "The share of the last 2 s in which the event loop had work.");
  prometheus::Gauge& overloaded_gauge_ =
      util::gauge("touchline_overloaded", "1 while writes or reads take so long that plain is sent sooner.");
};

}  // namespace touchline::edge
