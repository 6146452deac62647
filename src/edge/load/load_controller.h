// How one viewer loop is coping, for all matches together, and what follows from that. docs/overload.md is
// the same for operators.
//
//   limit   the viewers who fit the loop and its part of the link, beside the room for lost sites (limits.h)
//   delay   from a base's arrival until the slowest 1% of viewers have it: as measured, or as the budgets
//           predict, whichever is longer
//   state   on time, slow, or full at the limit
#pragma once

#include <absl/functional/function_ref.h>

#include "edge/load/delay_meter.h"
#include "edge/load/link_budget.h"
#include "edge/load/loop_load.h"
#include "edge/load/processor_budget.h"
#include "model/load_state.h"
#include "model/tunables.h"
#include "util/utilisation_meter.h"

namespace touchline::edge {

class load_controller {
 public:
  load_controller(util::scheduler& clock, const cluster::map_view& view, viewer_link& link,
                  const viewer_table& viewers, rendition_cap& renditions, const machine_terms& terms);

  /// Viewers whose video does not fit the link can get it elsewhere, so it limits only those who cannot.
  void admit_without_video(bool allowed) { admits_without_video_ = allowed; }
  /// Unless the operator has set a capacity, it admits no more than could all reconnect at once.
  void keep_time_for_reconnecting(bool keep) { keeps_time_for_reconnecting_ = keep; }
  void match_changed(const feed::match& match);
  void set_terms(const machine_terms& terms);
  [[nodiscard]] const machine_terms& terms() const { return terms_; }
  /// The machine's other loops have that many.
  void set_others_viewers(std::uint32_t viewers) { network_.set_others_viewers(viewers); }
  /// As link_budget::part().
  [[nodiscard]] double part() const { return network_.part(); }
  /// For its report.
  [[nodiscard]] loop_load figures() const;
  [[nodiscard]] double stated_mbit_s() const { return network_.stated_mbit_s(); }

  void burst_began();
  /// The delivery queue had work for that long, and wrote that many responses.
  void wrote(std::uint32_t responses, millis elapsed_ms, double processor_ms);
  /// A viewer has been sent the last of a segment's video. One who was waiting for it at the live edge has a
  /// `wait_ms`.
  void segment_sent(millis duration_ms, std::optional<millis> wait_ms, bool plain);
  /// As link_estimate::sent_ahead().
  void sent_ahead(double segments, millis duration_ms) { network_.sent_ahead(segments, duration_ms); }
  /// A viewer has been sent sound that is apart from its video.
  void sound_sent() { ++sounds_; }
  /// A viewer who is behind has had no video by the end of its `wait`.
  void left_behind() { waits_.add(promised_ms); }
  /// Once a segment period, in which other threads composited for that long.
  placement::pressure end_period(double compositing_ms = 0);

  // Admission.
  /// Of this loop, with its part of what the machine has.
  [[nodiscard]] edge::limits limits() const { return limits_of(describe()); }
  /// Where joins stop.
  [[nodiscard]] std::uint32_t limit() const { return limits().joins; }
  /// The link carries the video of all who have a place here, reservations included.
  [[nodiscard]] bool video_fits() const { return viewers_.count() <= limits_without_cdn().on_link; }
  /// The same with half of the room for lost sites. All of it would fill the link so far that others'
  /// renditions were lowered.
  [[nodiscard]] bool video_fits_in_reserve() const {
    const edge::limits most = limits_without_cdn();
    return 2 * std::uint64_t{viewers_.count()} <= std::uint64_t{most.on_link} + most.on_whole_link;
  }
  /// As link_budget::estimated_room().
  [[nodiscard]] std::int64_t link_room() const { return network_.estimated_room(); }
  /// For their segments alone, without their part of the edge's other answers.
  [[nodiscard]] millis time_for_segments_ms(std::size_t viewers) const {
    return network_.time_for_segments_ms(viewers);
  }
  /// For a whole period it has had more viewers than its loop or its stated rate can keep within the promise.
  [[nodiscard]] bool overfull() const { return was_overfull_ && more_than_fit(); }
  /// A new connection waits for no more than the burst ahead of it.
  [[nodiscard]] bool accepts_promptly() const;
  /// More who joined would give up before they were served: too many have just joined.
  [[nodiscard]] bool joins_must_wait() const { return joins_allowed() == 0; }
  /// How long a join may wait for its turn. A burst goes first.
  [[nodiscard]] millis join_patience_ms() const;

  // What operators and players are told.
  [[nodiscard]] load_state state() const;
  [[nodiscard]] shortage short_of() const;
  [[nodiscard]] millis delay_ms() const;
  /// It is longer for a match of which several segments have come at once.
  [[nodiscard]] millis delay_ms(const feed::match& match) const;
  /// The delay that the loop and the network alone would give.
  [[nodiscard]] millis burst_ms() const;
  /// How long a player should wait for a segment whose base comes, or came, at that time.
  [[nodiscard]] millis patience_ms(millis base_ms, millis usual_ms) const;
  /// What delays this machine delays other machines' keepalives too, so it waits this much longer for them.
  [[nodiscard]] millis extra_silence_ms() const;

  // Deadlines, and what gives way.
  [[nodiscard]] millis time_to_write_ms(std::size_t responses) const {
    return processor_.time_to_write_ms(responses);
  }
  [[nodiscard]] millis time_to_carry_ms(std::size_t responses) const {
    return network_.time_to_carry_ms(responses);
  }
  /// These two are 0 until they are known.
  [[nodiscard]] double link_ms_per_byte() const { return network_.ms_per_byte(); }
  [[nodiscard]] double loop_ms_per_viewer() const { return processor_.viewer_ms(); }
  [[nodiscard]] millis queue_ms() const { return link_.window().queue_ms(); }
  /// How long before their deadline composites are given up, if that many wait and compositing seems that
  /// many times slower than it should be. `impatient` counts those whose `wait` is about to end.
  [[nodiscard]] millis plain_lead_ms(std::size_t responses, double slowdown,
                                     absl::FunctionRef<std::size_t()> impatient) const;
  /// Writing alone takes so long that the loop can afford nothing optional.
  [[nodiscard]] bool short_of_processor() const;
  /// Writing a burst takes longer than a new connection can wait. Most of a large segment is written after
  /// its turn in the queue, so only the delay shows that.
  [[nodiscard]] bool writes_for_long() const {
    return short_of_processor() || (!processor_.plain_saves_time() && delay_ms() > answer_within_ms);
  }
  /// It is short of processor, and plain segments would save much of it.
  [[nodiscard]] bool plain_helps() const { return short_of_processor() && processor_.plain_saves_time(); }
  /// Nor has it any time between bursts, when old segments would be rendered.
  [[nodiscard]] bool overloaded() const;
  /// It has no time even for the overlays that most viewers share.
  [[nodiscard]] bool plain_only() const;

 private:
  /// The loop has hardly been idle for a whole period. A burst alone can fill any shorter span.
  [[nodiscard]] bool saturated() const;
  /// The work that is due leaves the loop no slack.
  [[nodiscard]] bool over_budget() const;
  /// For want of processor. Its viewers then look cheaper than they are, so joins stop.
  [[nodiscard]] bool loses_overlays() const;
  [[nodiscard]] audience describe() const;
  [[nodiscard]] edge::limits limits_of(const audience& has) const;
  [[nodiscard]] edge::limits limits_without_cdn() const;
  /// The largest part of the delay, if that is too long.
  [[nodiscard]] shortage slowed_by() const;
  /// Or all but, by what bursts and downloads have taken, and not by any prediction.
  [[nodiscard]] bool seen_late() const;
  [[nodiscard]] bool more_than_fit() const;
  /// Until they must wait.
  [[nodiscard]] std::uint32_t joins_allowed() const;
  void limit_backlog();
  void report();

  util::scheduler& clock_;
  viewer_link& link_;
  const viewer_table& viewers_;
  util::utilisation_meter busy_;
  machine_terms terms_;
  processor_budget processor_;
  link_budget network_;
  bool admits_without_video_ = false;
  bool keeps_time_for_reconnecting_ = false;

  // Of the period under way.
  millis write_ms_ = 0;
  double sounds_ = 0;
  delay_meter waits_{clock_};
  // As of the last.
  millis measured_ms_ = 0;
  millis compositing_ms_ = 0;
  double stock_share_ = 0;
  double sound_share_ = 0;
  bool was_overfull_ = false;
  load_state reported_ = load_state::on_time;

  millis burst_began_ms_ = 0;
  double burst_began_processor_ms_ = 0;
  millis sending_plain_until_ms_ = 0;
  millis backlog_limited_ms_ = 0;
  /// Responses, for the segments that came with another.
  struct backlog {
    std::size_t responses = 0;
    millis due_ms = 0;
  };
  absl::flat_hash_map<match_id, backlog> backlogs_;

  prometheus::Gauge& state_gauge_ = util::highest_gauge("touchline_load_state", "0 on time, 1 slow, 2 full.");
  prometheus::Gauge& shortage_gauge_ =
      util::highest_gauge("touchline_load_shortage",
                          "The largest part of the delay: 0 none, 1 compositing, 2 processor, 3 network.");
  prometheus::Gauge& delay_gauge_ =
      util::highest_gauge("touchline_delay_seconds",
                          "From a base's arrival until the slowest 1% of this machine's viewers have it.");
  prometheus::Gauge& bytes_delay_gauge_ = util::highest_gauge(
      "touchline_bytes_delay_seconds", "The part of the delay that the size of the segments explains.");
  prometheus::Gauge& busy_gauge_ = util::highest_gauge(
      "touchline_loop_busy_ratio", "The share of the last 2 s in which the event loop had work.");
  prometheus::Gauge& overloaded_gauge_ =
      util::highest_gauge("touchline_overloaded", "1 while writing takes so long that plain is sent sooner.");
  prometheus::Gauge& share_gauge_ = util::highest_gauge(
      "touchline_load_share_ratio",
      "The share of this edge that joins may fill. The rest is kept for lost sites' viewers.");
  prometheus::Gauge& viewer_cost_gauge_ =
      util::highest_gauge("touchline_viewer_cost_seconds", "What one viewer takes of the event loop in 2 s.");
  prometheus::Gauge& handshake_cost_gauge_ = util::highest_gauge(
      "touchline_handshake_cost_seconds", "What one new connection takes of the event loop.");
};

}  // namespace touchline::edge
