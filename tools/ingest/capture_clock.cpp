#include "ingest/capture_clock.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <utility>

namespace touchline::ingest {
namespace {

/// Offsets are compared by the least in each window, which jitter hardly moves.
constexpr millis window_ms = 1000;
constexpr millis tolerance_ms = 25;
/// How much slower than ours a source's clock may run in each window, and be followed.
constexpr millis max_drift_ms = 1;
/// A smaller step may be a frame's own length.
constexpr millis min_gap_ms = 250;
/// For how long the offset must hold after a step, before that is taken for a gap.
constexpr std::size_t windows_after_gap = 4;
constexpr millis max_drain_ms = 10'000;
/// For how long the least offset must hold after a splice. A backlog would lower it sooner.
constexpr millis trial_ms = 8000;

}  // namespace

void capture_clock::observe(millis media_ms, millis arrived_ms) {
  if (std::exchange(last_media_ms_, media_ms) == media_ms) {
    return;  // timestamps that stand still are a gap, like any other time with no new frame
  }
  const millis offset_ms = arrived_ms - media_ms;
  if (!open_) {
    offsets_ms_[std::numeric_limits<millis>::min()] = offset_at_last_close_ms_ = last_offset_ms_ = offset_ms;
    open_ = {arrived_ms, offset_ms};
  } else if (arrived_ms - open_->opened_ms >= window_ms) {
    close_window();
    open_ = {arrived_ms, offset_ms};
  }
  open_->min_offset_ms = std::min(open_->min_offset_ms, offset_ms);
  min_offset_ms() = std::min(min_offset_ms(), offset_ms);
  if (const millis step_ms = offset_ms - std::exchange(last_offset_ms_, offset_ms); step_ms >= min_gap_ms) {
    gap_ = {media_ms, gap_.length_ms + step_ms};
  }
  gap_.length_ms = std::min(gap_.length_ms, offset_ms - min_offset_ms());
  if (trial_) {
    try_offset(media_ms, arrived_ms);
  }
}

void capture_clock::try_offset(millis media_ms, millis arrived_ms) {
  const millis offset_ms = arrived_ms - media_ms;
  if (!trial_->from_media_ms || offset_ms < trial_->min_offset_ms - (2 * tolerance_ms)) {
    trial_ = {trial_->from_media_ms.value_or(media_ms), offset_ms, arrived_ms};
  } else if (arrived_ms - trial_->fell_ms >= trial_ms) {
    begin_stretch(*trial_->from_media_ms,
                  std::max(trial_->min_offset_ms - (2 * tolerance_ms), min_offset_ms()));
    trial_.reset();
  }
}

void capture_clock::begin_stretch(millis media_ms, millis offset_ms) {
  offsets_ms_[std::max(media_ms, offsets_ms_.rbegin()->first)] = offset_ms;
  gap_.length_ms = 0;
}

void capture_clock::close_window() {
  minima_ms_.push_back(open_->min_offset_ms);
  if (minima_ms_.size() > windows_after_gap) {
    minima_ms_.pop_front();
  }
  const millis rise_ms = std::ranges::min(minima_ms_) - min_offset_ms();
  if (const millis gap_ms = std::min(rise_ms, gap_.length_ms);
      gap_ms > tolerance_ms && is_steady(windows_after_gap)) {
    begin_stretch(gap_.media_ms, min_offset_ms() + gap_ms);
  } else {
    min_offset_ms() += std::clamp<millis>(rise_ms, 0, max_drift_ms);
  }
  draining_ = std::exchange(offset_at_last_close_ms_, min_offset_ms()) - min_offset_ms() > 2 * tolerance_ms;
}

bool capture_clock::is_steady(std::size_t windows) const {
  if (minima_ms_.size() < windows) {
    return false;
  }
  const auto [least_ms, most_ms] =
      std::ranges::minmax(minima_ms_ | std::views::drop(minima_ms_.size() - windows));
  return most_ms - least_ms <= tolerance_ms;
}

millis capture_clock::arrival_ms(millis media_ms) const {
  return media_ms + std::prev(offsets_ms_.upper_bound(media_ms))->second - (draining_ ? max_drain_ms : 0);
}

}  // namespace touchline::ingest
