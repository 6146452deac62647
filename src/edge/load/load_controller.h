// How this machine is coping, for all matches together, and what follows from that. docs/overload.md is the
// same for operators.
//
//   signal  the delay from a base's arrival until the slowest 1% of viewers have it: as measured, or as a
//           viewer's cost to the loop and to the network predicts, whichever is longer
//   limit   the viewers that the loop can serve and the network can carry, with room for lost sites
//   state   on time, slow, or full at the limit
//
// Costs are elapsed time and not processor time, so they rise when a neighbour takes the processor away.
// Compositing never lowers the limit, since plain segments relieve it.
#pragma once

#include <array>

#include "cluster/map_view.h"
#include "edge/delivery/viewer_table.h"
#include "edge/load/loop_cost.h"
#include "edge/load/network_cost.h"
#include "edge/load/rendition_cap.h"
#include "edge/load/viewer_link.h"
#include "edge/load/write_cost.h"
#include "model/load_state.h"
#include "model/tunables.h"
#include "util/utilisation_meter.h"

namespace touchline::edge {

class load_controller {
 public:
  load_controller(util::scheduler& clock, const cluster::map_view& view, viewer_link& link,
                  const viewer_table& viewers, rendition_cap& renditions);

  /// The delivery queue had work for that long, and wrote that many responses.
  void wrote(std::uint32_t responses, millis elapsed_ms, double processor_ms);
  /// A viewer has been sent the last of a segment. One who was waiting for it at the live edge has a
  /// `wait_ms`.
  void segment_sent(millis duration_ms, std::optional<millis> wait_ms, bool plain);
  /// A viewer who is behind has had no video by the end of its `wait`.
  void left_behind() { ++waits_.back(); }
  /// Once a segment period. The caller knows about compositing.
  placement::pressure end_period();

  [[nodiscard]] load_state state() const;
  [[nodiscard]] shortage short_of() const;
  /// With a `backlog`, for a match of which that many more segments have come at once.
  [[nodiscard]] millis delay_ms(std::size_t backlog = 0) const;
  /// The delay that the loop and the network alone would give.
  [[nodiscard]] millis burst_ms() const;
  [[nodiscard]] std::uint32_t limit() const;
  /// How many more viewers its share of the network has room for, or how many too many it has. 0 unless
  /// responses wait for the network, or downloads show that it is full.
  [[nodiscard]] std::int64_t link_room() const;
  /// The sum of that over all other machines, and all viewers of those that have too many.
  void set_others_link_room(std::int64_t viewers, std::uint32_t on_full_links) {
    others_link_room_ = viewers;
    others_on_full_links_ = on_full_links;
  }
  /// For a whole period it has had more viewers than it can keep within the promise.
  [[nodiscard]] bool overfull() const { return was_overfull_ && more_than_fit(); }
  /// How long a player should wait for a segment whose base comes, or came, at that time.
  [[nodiscard]] millis patience_ms(millis base_ms, millis usual_ms) const;
  /// What delays this machine delays other machines' keepalives too, so it waits this much longer for them.
  [[nodiscard]] millis extra_silence_ms() const;

  [[nodiscard]] millis time_to_write_ms(std::size_t responses) const {
    return writes_.time_for_ms(responses);
  }
  /// How long before their deadline composites are given up, if that many wait and compositing is that many
  /// times slower than it should be.
  [[nodiscard]] millis plain_lead_ms(std::size_t responses, double slowdown) const;
  [[nodiscard]] millis time_to_carry_ms(std::size_t responses) const;
  [[nodiscard]] millis queue_ms() const { return link_.window().queue_ms(); }
  /// Writing alone takes so long that the loop can afford nothing optional.
  [[nodiscard]] bool short_of_processor() const;
  /// It has no time even for the overlays that most viewers share.
  [[nodiscard]] bool plain_only() const;
  /// The loop has hardly been idle for a whole period. A burst alone can fill any shorter span.
  [[nodiscard]] bool saturated() const;
  /// A new connection does not have to wait long.
  [[nodiscard]] bool accepts_promptly() const;
  /// More who joined would give up before they were served: too many have just joined.
  [[nodiscard]] bool joins_must_wait() const;

 private:
  static constexpr millis bucket_ms = 10;

  /// If each costs the network that much of a period.
  [[nodiscard]] std::uint32_t viewers_that_fit(double network_ms) const;
  /// By its own measures, with room for lost sites.
  [[nodiscard]] std::uint32_t viewers_to_admit() const;
  [[nodiscard]] std::uint32_t viewers_for_loop() const;
  [[nodiscard]] double link_share() const { return tune::max_link_fill() * share_after_loss_; }
  /// As network_cost's. Those who came when a link was already full have never been quicker, so the word of
  /// other machines that it is full will do as well, unless they speak for far fewer viewers.
  [[nodiscard]] millis shared_download_ms() const;
  /// Above 1, downloads that take that long leave no room for the viewers of the sites that may be lost.
  [[nodiscard]] double link_fill(millis download_ms) const;
  [[nodiscard]] bool downloads_fill_link() const { return link_fill(shared_download_ms()) > 1; }
  [[nodiscard]] bool more_than_fit() const;
  [[nodiscard]] millis slowest_percent_ms() const;
  void limit_backlog();
  void report();

  util::scheduler& clock_;
  const cluster::map_view& view_;
  viewer_link& link_;
  const viewer_table& viewers_;
  rendition_cap& renditions_;
  util::utilisation_meter busy_;
  write_cost writes_;
  loop_cost loop_;
  network_cost network_;
  util::timer downloads_timer_;

  // Of the period under way.
  millis write_ms_ = 0;
  std::array<std::uint32_t, (promised_ms / bucket_ms) + 1> waits_{};
  // As of the last.
  millis measured_ms_ = 0;
  millis segment_ms_ = segment_period_ms;
  std::uint32_t served_ = 0;
  double share_after_loss_ = 1;
  double wanted_over_served_ = 1;  // bytes, while lower renditions stand in
  bool was_overfull_ = false;
  load_state reported_ = load_state::on_time;

  std::int64_t others_link_room_ = 0;
  std::uint32_t others_on_full_links_ = 0;
  millis sending_plain_until_ms_ = 0;
  millis backlog_limited_ms_ = 0;

  prometheus::Gauge& state_gauge_ = util::gauge("touchline_load_state", "0 on time, 1 slow, 2 full.");
  prometheus::Gauge& shortage_gauge_ =
      util::gauge("touchline_load_shortage",
                  "The largest part of the delay: 0 none, 1 compositing, 2 processor, 3 network.");
  prometheus::Gauge& delay_gauge_ =
      util::gauge("touchline_delay_seconds",
                  "From a base's arrival until the slowest 1% of this machine's viewers have it.");
  prometheus::Gauge& busy_gauge_ =
      util::gauge("touchline_loop_busy_ratio", "The share of the last 2 s in which the event loop had work.");
  prometheus::Gauge& overloaded_gauge_ =
      util::gauge("touchline_overloaded", "1 while writing takes so long that plain is sent sooner.");
  prometheus::Gauge& speed_gauge_ = util::gauge("touchline_link_bits_per_second",
                                                "The link's speed when responses last had to wait for it.");
};

}  // namespace touchline::edge
