// What the link carries, and what viewers take of it.
//
// Where its rate is known, that is arithmetic. Viewers take what they reserve (reservations.h), and what they
// have lately been sent beyond that, such as playlists. Responses leave at a stated rate, so the queue for a
// burst is in the edge.
//
// One correction covers a rate that is wrong or has shrunk. When a burst outlasts its share, and the stated
// rate cannot explain that, the budget falls to what link_estimate has seen delivered. It recovers by the
// clock. A link with no stated rate is always under that correction.
#pragma once

#include "cluster/map_view.h"
#include "edge/delivery/viewer_table.h"
#include "edge/load/limits.h"
#include "edge/load/link_estimate.h"
#include "edge/load/recent_cost.h"
#include "edge/load/rendition_cap.h"
#include "edge/load/reservations.h"
#include "edge/load/viewer_link.h"

namespace touchline::edge {

class link_budget {
 public:
  /// Its own viewers may fill that `share` of the link.
  link_budget(util::scheduler& clock, const cluster::map_view& view, viewer_link& link,
              const viewer_table& viewers, rendition_cap& renditions, double share);

  void match_changed(const feed::match& match) { reserved_.match_changed(match); }
  /// A viewer has been sent the last of a segment's video.
  void segment_sent(millis duration_ms);
  void sent_ahead(double segments, millis duration_ms) { estimate_.sent_ahead(segments, duration_ms); }
  void end_period();
  void set_share(double share) { share_ = share; }
  void set_others_viewers(std::uint32_t viewers) { others_viewers_ = viewers; }
  /// This loop's part of the machine's viewers, and so of its link.
  [[nodiscard]] double part() const {
    const double own = std::max(viewers_.count(), 1U);
    return own / (own + others_viewers_);
  }

  [[nodiscard]] double stated_mbit_s() const { return stated_mbit_s_; }
  /// That, or the network card's.
  [[nodiscard]] double firm_mbit_s() const { return firm_mbit_s_; }
  /// Fills in what the viewers reserve, and what the correction has seen.
  void describe(audience& has) const;
  /// By the stated rate alone.
  [[nodiscard]] double stated_ms_per_viewer() const;
  /// The part of the audience that a CDN cannot take, since it carries no parts and no old video, and since
  /// some apps do not follow it.
  [[nodiscard]] double share_without_cdn() const {
    return viewers_.share_without_cdn().value_or(reserved_.in_parts() ? 1 : 0);
  }
  [[nodiscard]] millis time_to_carry_ms(std::size_t viewers) const;
  /// For their segments alone, without their part of the edge's other answers.
  [[nodiscard]] millis time_for_segments_ms(std::size_t viewers) const;
  /// A measured rate leaves the slack for its error. 0 if the rate is neither stated nor measured.
  [[nodiscard]] double ms_per_byte() const;
  /// How long a burst takes to arrive, if downloads show that the link has no room left. Else 0.
  [[nodiscard]] millis full_download_ms() const;
  /// How many more may join before the link cannot start them at once, or the correction cannot follow.
  [[nodiscard]] std::uint32_t joins_allowed() const;

  /// Under the correction, machines may be behind one bottleneck that nobody has stated. This is how many
  /// more viewers this one's part of it has room for, or how many too many it has. Else it is 0.
  [[nodiscard]] std::int64_t estimated_room() const;
  /// The sum of that over all other machines, and all viewers of those that have too many.
  void set_others_room(std::int64_t viewers, std::uint32_t on_full_links) {
    others_room_ = viewers;
    others_on_full_links_ = on_full_links;
  }

 private:
  [[nodiscard]] bool corrected() const { return stated_mbit_s_ == 0 || clock_.now_ms() < doubted_until_ms_; }
  /// Of this loop's part of the stated rate. 0 if none is stated.
  [[nodiscard]] double stated_bytes_per_ms() const;
  void read_rates();
  void review();
  [[nodiscard]] std::uint32_t delivered_limit(double share) const;
  [[nodiscard]] std::uint32_t corrected_limit() const;
  /// Above 1, downloads that take that long leave no room for the viewers of the sites that may be lost.
  [[nodiscard]] double fill(millis download_ms) const;

  util::scheduler& clock_;
  const cluster::map_view& view_;
  viewer_link& link_;
  const viewer_table& viewers_;
  rendition_cap& renditions_;
  link_estimate estimate_;
  util::timer reviewer_;
  reservations reserved_{viewers_};
  millis doubted_until_ms_ = 0;
  millis segment_ms_ = segment_period_ms;
  std::uint64_t accepted_ = 0;  // connections, at the last review
  double handshakes_ms_ = 0;    // of the link's time; it fades as the measured speed does
  double handshakes_fill_ = 0;  // of the stated rate, since the review before
  std::uint32_t others_viewers_ = 0;
  std::int64_t others_room_ = 0;
  std::uint32_t others_on_full_links_ = 0;

  // As of the last period.
  double share_;
  double stated_mbit_s_ = 0;
  double firm_mbit_s_ = 0;    // that, or the card's
  double paired_mbit_s_ = 0;  // what pairs of responses show, if none is stated
  std::uint32_t served_ = 0;
  std::uint64_t joins_ = 0;
  double wanted_over_served_ = 1;  // bytes, while lower renditions stand in
  recent_cost unplanned_bytes_;

  prometheus::Gauge& speed_gauge_ =
      util::highest_gauge("touchline_link_bits_per_second",
                          "The link's stated rate or, if that is unknown or doubted, "
                          "its speed when responses last waited for it.");
};

}  // namespace touchline::edge
