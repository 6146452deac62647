#include "ingest/source_timeline.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace touchline::ingest {
namespace {

/// Frames that go back by less are dropped.
constexpr std::int64_t max_overlap_us = 200'000;
/// How long after a splice the sound from before it can still come.
constexpr std::int64_t max_interleave_us = 2'000'000;

}  // namespace

std::int64_t source_timeline::position_us() const {
  std::int64_t held_us = 0;
  for (const auto& [track, each] : sounds_) {
    held_us = std::max(held_us, std::min(each.since_picture_us, max_held_picture_us));
  }
  return picture_ ? std::max(picture_->time_us + picture_->duration_us, held_until_us_) + held_us : 0;
}

std::int64_t source_timeline::place_picture(stamp packet, std::int64_t hole_us) {
  if (picture_) {
    // Sound comes in bursts, so a little of it after the last picture does not mean that any is missing.
    const std::int64_t next_us = picture_->time_us + picture_->duration_us;
    if (position_us() - std::max(next_us, held_until_us_) > max_interleave_us) {
      held_until_us_ = position_us();
      sounds_.clear();
    }
    if (const std::int64_t time_us = packet.time_us + shift_us_;
        time_us < picture_->time_us - max_overlap_us || time_us > position_us() + hole_us) {
      spliced_us_ = std::max(next_us, held_until_us_);
      earlier_shift_us_ = std::exchange(shift_us_, spliced_us_ - packet.time_us);
    }
  }
  picture_ = {packet.time_us + shift_us_, packet.duration_us};
  for (auto& [track, each] : sounds_) {
    each.since_picture_us = 0;
  }
  return shift_us_;
}

std::int64_t source_timeline::place_sound(std::size_t track, stamp packet) {
  if (!picture_) {
    return shift_us_;
  }
  sound& own = sounds_[track];
  const std::int64_t now_us = position_us();
  own.since_picture_us += packet.duration_us;
  const auto distance_us = [&](std::int64_t shift_us) {
    return std::abs(packet.time_us + shift_us - now_us);
  };
  const bool precedes_splice = now_us < spliced_us_ + max_interleave_us &&
                               packet.time_us + earlier_shift_us_ < spliced_us_ &&
                               distance_us(earlier_shift_us_) < distance_us(shift_us_);
  if (const std::int64_t shift_us = precedes_splice ? earlier_shift_us_ : shift_us_;
      distance_us(shift_us) <= max_hole_us) {
    own.stray_shift_us.reset();
    return shift_us;
  }
  if (!own.stray_shift_us || distance_us(*own.stray_shift_us) > max_interleave_us) {
    own.stray_shift_us = now_us - packet.time_us;
  }
  return *own.stray_shift_us;
}

}  // namespace touchline::ingest
