#include "ingest/sound_buffer.h"

#include <algorithm>
#include <cstdlib>

#include "ingest/source_timeline.h"

namespace touchline::ingest {
namespace {

/// Less than anyone notices in lip sync.
constexpr std::int64_t tolerance = sample_rate / 25;
/// Sound can be that far from the picture on either side.
constexpr std::int64_t capacity = 2 * max_hole_us * sample_rate / 1'000'000;

}  // namespace

void sound_buffer::write(std::int64_t position, std::span<const sample> samples) {
  if (empty() || std::abs(position - end_) > capacity / 2) {
    samples_.clear();
    start_ = position;
  } else if (std::abs(position - end_) <= tolerance) {
    position = end_;
  }
  for (; position < start_; --start_) {
    samples_.emplace_front();
  }
  end_ = position + std::ssize(samples);
  samples_.resize(std::max(samples_.size(), static_cast<std::size_t>(end_ - start_)));
  std::ranges::copy(samples, samples_.begin() + (position - start_));
  const std::int64_t past = std::max<std::int64_t>(end_ - start_ - capacity, 0);
  samples_.erase(samples_.begin(), samples_.begin() + past);
  start_ += past;
  samples_.resize(std::min(samples_.size(), static_cast<std::size_t>(end_ - start_ + capacity)));
}

sound_buffer::sample sound_buffer::at(std::int64_t position) const {
  return has(position) ? samples_[static_cast<std::size_t>(position - start_)].value_or(sample{}) : sample{};
}

bool sound_buffer::has(std::int64_t position) const {
  const std::int64_t index = position - start_;
  return index >= 0 && index < std::ssize(samples_) && samples_[static_cast<std::size_t>(index)];
}

}  // namespace touchline::ingest
