#include "edge/load/link_estimate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/tunables.h"

namespace touchline::edge {
namespace {

/// A shorter wait gives no speed. It is mostly for what left before the window shut, and is far from any
/// limit.
constexpr double min_waited_ms = on_time_ms;
constexpr double max_drain_factor = 1.5;
constexpr double mostly = 0.6;

}  // namespace

void link_estimate::segment_sent(millis duration_ms, std::uint32_t viewers) {
  periods_sent_ += std::min(1.0, static_cast<double>(duration_ms) / period_ms);
  window_.expect(viewers, bytes_per_viewer(), segment_period_ms, answer_within_ms);
}

void link_estimate::sent_ahead(double segments, millis duration_ms) {
  periods_sent_ += segments * std::min(1.0, static_cast<double>(duration_ms) / period_ms);
}

double link_estimate::bytes_per_viewer() const {
  const double bytes =
      segment_bytes_ + static_cast<double>(window_.stats().segment_bytes - at_period_start_.segment_bytes);
  return periods_sent_ < 1 ? 0 : (bytes / periods_sent_) + other_bytes_per_viewer();
}

double link_estimate::other_bytes_per_viewer() const {
  const auto other = [](const congestion::link_stats& stats) { return stats.bytes - stats.segment_bytes; };
  const double bytes = other_bytes_ + static_cast<double>(other(window_.stats()) - other(at_period_start_));
  // Playlists go on while an encoder is away.
  return bytes / std::max({periods_sent_, viewer_periods_, 1.0});
}

double link_estimate::bytes_per_ms() const {
  const congestion::link_stats& now = window_.stats();
  const double waited_ms = waited_ms_ + static_cast<double>(now.waited_ms - at_period_start_.waited_ms);
  const double bytes = bytes_while_waiting_ +
                       static_cast<double>(now.bytes_while_waiting - at_period_start_.bytes_while_waiting);
  return waited_ms < min_waited_ms || !window_.link_limited() ? 0 : bytes / waited_ms;
}

double link_estimate::ms_per_viewer() const {
  const double speed = bytes_per_ms();
  return speed > 0 ? drain_factor_ * bytes_per_viewer() / speed : 0;
}

void link_estimate::review_downloads() {
  const congestion::download_stats downloads = window_.downloads();
  // Of downloads that share a link, the fastest quarter take about two thirds as long as the last.
  const auto last_ms = [](millis fastest_quarter_ms) { return fastest_quarter_ms * 3 / 2; };
  const millis crossing_ms =
      std::max<millis>(last_ms(downloads.fastest_quarter_ms), std::lround(downloads.busy_share * period_ms));
  std::shift_right(shared_downloads_ms_.begin(), shared_downloads_ms_.end(), 1);
  shared_downloads_ms_.front() = downloads.slowed ? crossing_ms : 0;
  // Newcomers' first downloads miss the burst, and are the fastest quarter of a small audience. But a
  // median far behind the other viewers' fastest quarter is that of slow lines.
  const millis median_ms =
      std::min(downloads.median_ms, last_ms(downloads.settled_quarter_ms.value_or(downloads.median_ms)));
  download_if_shared_ms_ = std::max(crossing_ms, last_ms(median_ms));
}

link_use link_estimate::end_period(std::uint32_t viewers) {
  const double speed = bytes_per_ms();
  const congestion::link_stats& now = window_.stats();
  const congestion::link_stats before = std::exchange(at_period_start_, now);
  const auto bytes = static_cast<double>(now.bytes - before.bytes);
  const auto waited_ms = static_cast<double>(now.waited_ms - before.waited_ms);
  // A period in which nothing waited shows that what was measured before is no longer so.
  const double kept = waited_ms > 0 ? 0.5 : 0;
  waited_ms_ = kept * (waited_ms_ + waited_ms);
  bytes_while_waiting_ = kept * (bytes_while_waiting_ +
                                 static_cast<double>(now.bytes_while_waiting - before.bytes_while_waiting));
  const auto segment_bytes = static_cast<double>(now.segment_bytes - before.segment_bytes);
  segment_share_ = segment_bytes > 0 ? segment_bytes / bytes : 1;
  const double served = periods_sent_ - periods_before_;
  periods_before_ = periods_sent_ /= 2;
  segment_bytes_ = (segment_bytes_ + segment_bytes) / 2;
  other_bytes_ = (other_bytes_ + bytes - segment_bytes) / 2;
  viewer_periods_ = (viewer_periods_ + viewers) / 2;

  const congestion::download_stats downloads = window_.downloads();
  const double leaving_ms = speed > 0 ? bytes / speed : 0;
  // Large bodies can leave faster than they arrive, while their sockets hold what TCP has yet to send. Their
  // downloads show that, but also viewers' own links, so they count only so far.
  const double draining_ms = waited_ms + static_cast<double>(downloads.fastest_quarter_ms);
  drain_factor_ = leaving_ms > 0 ? std::clamp(draining_ms / leaving_ms, 1.0, max_drain_factor) : 1;
  // A share of a link varies from one burst to the next, and whoever has been admitted stays. Where the link
  // is mostly busy, one quick burst may use only half of its slack.
  const double remembered = waited_ms > mostly * period_ms ? (1 + tune::max_link_fill()) / 2 : 0.9;
  worst_ms_per_viewer_ *= speed > 0 ? remembered : 0.5;
  if (served >= 1) {
    const double took_ms = std::min(draining_ms, leaving_ms * drain_factor_);
    // That nobody more fits is all there is to remember of a squeeze or a stall, however bad it was.
    const double each_ms = std::min(took_ms / served, period_ms / std::max(viewers, 1U));
    // One slow burst may be the host's doing, so it takes two to be remembered.
    const double twice_ms = std::min(each_ms, std::exchange(last_ms_per_viewer_, each_ms));
    worst_ms_per_viewer_ = std::max(twice_ms, worst_ms_per_viewer_);
  }
  // One fast line among slow ones that have not slowed shows that the link has room.
  return {std::lround(leaving_ms * drain_factor_),
          downloads.slowed ? downloads.fastest_quarter_ms : downloads.at_fastest_ms, speed > 0};
}

}  // namespace touchline::edge
