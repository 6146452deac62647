#include "edge/load/loop_cost.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "model/tunables.h"

namespace touchline::edge {
namespace {

/// A response also brings a request, and work for the replicas.
constexpr double writes_a_response = 3;
constexpr double writes_a_join = 30;
/// With fewer, a busy loop is not their doing.
constexpr std::uint32_t min_viewers = 100;
/// The clock counts whole milliseconds.
constexpr double stretch_prior_ms = 2;

}  // namespace

void loop_cost::wrote(std::uint32_t responses, millis elapsed_ms, double processor_ms) {
  writes_.responses += responses;
  writes_.elapsed_ms += static_cast<double>(elapsed_ms);
  writes_.processor_ms += processor_ms;
}

void loop_cost::end_period(double processor_ms, std::uint64_t connections, std::uint32_t viewers) {
  const writes wrote = std::exchange(writes_, {});
  const double all_ms = processor_ms - std::exchange(processor_ms_, processor_ms);
  const auto callers = static_cast<double>(connections - std::exchange(connections_, connections));
  // Those who have just joined, or are catching up, take more than a period's video.
  const double most_viewers = std::max(std::exchange(viewers_, viewers), viewers);
  const double served = std::max(most_viewers, wrote.video_ms / segment_period_ms);
  std::shift_right(shares_each_.begin(), shares_each_.end(), 1);
  shares_each_.front() = 0;
  if (wrote.responses == 0 || served < min_viewers) {
    return;
  }
  write_ms_ = wrote.processor_ms / wrote.responses;
  // A caller costs anything from a write to a handshake and a join. Between those, the writes decide.
  const double callers_ms = callers * write_ms_;
  const double viewers_ms = std::max(std::clamp(writes_a_response * wrote.processor_ms,
                                                all_ms - (writes_a_join * callers_ms), all_ms - callers_ms),
                                     wrote.processor_ms);
  // One interruption of a short burst says nothing, so it must be seen twice.
  const double seen =
      std::max((wrote.elapsed_ms + stretch_prior_ms) / (wrote.processor_ms + stretch_prior_ms), 1.0);
  const double stretch = std::min(std::exchange(stretch_, seen), seen);
  shares_each_.front() = viewers_ms * stretch / segment_period_ms / served;
}

std::uint32_t loop_cost::viewers_in(double share) const {
  const double share_each = std::ranges::max(shares_each_);
  if (share_each * viewers_ < share / 2) {
    return std::numeric_limits<std::uint32_t>::max();
  }
  return std::max(static_cast<std::uint32_t>(share / share_each), viewers_);
}

}  // namespace touchline::edge
