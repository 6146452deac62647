// What a link is seen to deliver, for where its rate is unstated or wrong. While responses wait for a send
// window that the network has cut, they leave at this machine's share of the narrowest link, which measures
// it. A link for which nothing waits costs nothing.
#pragma once

#include <algorithm>
#include <array>

#include "congestion/send_window.h"
#include "model/types.h"

namespace touchline::edge {

/// What was sent to viewers in one segment period.
struct link_use {
  millis busy_ms = 0;      // that the link needs to carry it
  millis download_ms = 0;  // of the fastest viewers
  bool queued = false;     // some of it waited for the link, so `busy_ms` is no guess
};

class link_estimate {
 public:
  explicit link_estimate(congestion::send_window& window) : window_(window) {}

  /// One of that many viewers has been sent the last of a segment's video.
  void segment_sent(millis duration_ms, std::uint32_t viewers);
  /// That much of a segment's video has gone ahead of its end, which then takes the sum back.
  void sent_ahead(double segments, millis duration_ms);
  /// Once a segment period.
  link_use end_period(std::uint32_t viewers);

  /// These three include the period under way, so that a surge cannot outrun them.
  [[nodiscard]] double bytes_per_viewer() const;
  /// The part of that which is playlists and other answers.
  [[nodiscard]] double other_bytes_per_viewer() const;
  /// 0 unless responses have lately waited for long enough to tell.
  [[nodiscard]] double bytes_per_ms() const;
  [[nodiscard]] double ms_per_viewer() const;
  /// The highest of those lately. It halves with each period in which nothing waits.
  [[nodiscard]] double worst_ms_per_viewer() const { return std::max(ms_per_viewer(), worst_ms_per_viewer_); }
  /// Of the last period's bytes. The rest were playlists and answers that point to the CDN.
  [[nodiscard]] double segment_share() const { return segment_share_; }
  /// How long a burst takes to cross the network, if even the fastest viewers have slowed. Else 0. Large
  /// segments can fill a link while none waits, since TCP then holds them in their sockets.
  [[nodiscard]] millis shared_download_ms() const { return std::ranges::max(shared_downloads_ms_); }
  /// The same by the last review alone.
  [[nodiscard]] millis slowed_download_ms() const { return shared_downloads_ms_.front(); }
  /// What that would be if the viewers' own lines are not what slows them.
  [[nodiscard]] millis download_if_shared_ms() const { return download_if_shared_ms_; }
  /// Four times a period, so that joins stop before the next burst.
  void review_downloads();

 private:
  static constexpr double period_ms = segment_period_ms;

  congestion::send_window& window_;
  congestion::link_stats at_period_start_;
  // Each period counts half as much as the next.
  double periods_sent_ = 0;
  double periods_before_ = 0;  // of those, before the period under way
  double segment_bytes_ = 0;
  double other_bytes_ = 0;
  double viewer_periods_ = 0;
  double waited_ms_ = 0;
  double bytes_while_waiting_ = 0;
  double segment_share_ = 1;
  double drain_factor_ = 1;
  double worst_ms_per_viewer_ = 0;
  double last_ms_per_viewer_ = 0;
  millis download_if_shared_ms_ = 0;
  /// Of the last reviews, newest first. A share of a link varies, and whoever has been admitted stays.
  std::array<millis, 20> shared_downloads_ms_{};
};

}  // namespace touchline::edge
