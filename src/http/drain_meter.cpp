#include "http/drain_meter.h"

#include <algorithm>

#include "http/server_connection.h"

namespace touchline::http {
namespace {

constexpr std::size_t samples_per_burst = 64;
constexpr std::size_t max_samples = 4 * samples_per_burst;
constexpr millis poll_period_ms = 20;
constexpr millis window_ms = 2000;
/// A client that has read nothing for this long has paused, and says nothing about the link.
constexpr millis paused_ms = window_ms / 2;

/// Each time counts for its bytes, so that playlists and sound do not hide the video.
millis percentile_ms(std::vector<std::pair<millis, std::size_t>>& times_and_bytes, std::size_t percent) {
  std::ranges::sort(times_and_bytes);
  std::size_t total = 0;
  for (const auto& [took_ms, bytes] : times_and_bytes) {
    total += bytes;
  }
  std::size_t passed = 0;
  for (const auto& [took_ms, bytes] : times_and_bytes) {
    passed += bytes;
    if (passed * 100 > total * percent) {
      return took_ms;
    }
  }
  return 0;
}

}  // namespace

void drain_meter::handed_off(const server_connection& connection, std::uint64_t serial, std::size_t bytes,
                             std::size_t open_connections) {
  if (++skipped_ <= open_connections / samples_per_burst || pending_.size() == max_samples) {
    return;
  }
  pending_.push_back({&connection, serial, clock_.running_ms(), bytes, std::exchange(skipped_, 0)});
  if (!poll_timer_.pending()) {
    polled_ms_ = clock_.running_ms();
    poll_timer_.every(poll_period_ms, [this] { poll(); });
  }
}

void drain_meter::poll() {
  const millis now_ms = clock_.running_ms();
  const millis elapsed_ms = now_ms - std::exchange(polled_ms_, now_ms);
  busy_ms_ += pending_.size() > std::min(finished_.size(), samples_per_burst) / 20 ? elapsed_ms : 0;
  kernel_bytes_ = 0;
  std::erase_if(pending_, [&](const pending_sample& sample) {
    const std::optional<std::size_t> in_kernel = sample.connection->bytes_in_flight(sample.serial);
    if (in_kernel && now_ms - sample.began_ms >= paused_ms &&
        sample.connection->not_reading_ms() >= paused_ms) {
      return true;
    }
    if (in_kernel) {
      kernel_bytes_ += *in_kernel * sample.weight;
    } else {
      finished_.push_back({now_ms, now_ms - sample.began_ms, sample.bytes});
    }
    return !in_kernel;
  });
  while (finished_.size() > max_samples) {
    finished_.pop_front();
  }
  if (pending_.empty()) {
    poll_timer_.stop();
  }
}

drain_stats drain_meter::stats() const {
  const millis now_ms = clock_.running_ms();
  std::vector<std::pair<millis, std::size_t>> times;
  for (const finished_sample& sample : finished_) {
    if (now_ms - sample.ended_ms < window_ms) {
      times.emplace_back(sample.took_ms, sample.bytes);
    }
  }
  // A burst that has only just been written would otherwise look quick.
  const millis usual_ms = percentile_ms(times, 50);
  for (const pending_sample& sample : pending_) {
    if (now_ms - sample.began_ms >= usual_ms) {
      times.emplace_back(now_ms - sample.began_ms, sample.bytes);
    }
  }
  return {.median_ms = percentile_ms(times, 50),
          .p90_ms = percentile_ms(times, 90),
          .samples = times.size(),
          .unsent_bytes = kernel_bytes_,
          .busy_ms = busy_ms_};
}

}  // namespace touchline::http
