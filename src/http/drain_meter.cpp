#include "http/drain_meter.h"

#include <algorithm>

#include "http/server_connection.h"

namespace touchline::http {
namespace {

constexpr std::size_t samples_per_burst = 64;
constexpr std::size_t max_samples = 4 * samples_per_burst;
constexpr millis poll_period_ms = 20;
constexpr millis window_ms = 2000;

}  // namespace

void drain_meter::handed_off(const server_connection& connection, std::uint64_t serial,
                             std::size_t open_connections) {
  if (++skipped_ <= open_connections / samples_per_burst || pending_.size() == max_samples) {
    return;
  }
  pending_.push_back({&connection, serial, clock_.running_ms(), std::exchange(skipped_, 0)});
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
    if (in_kernel) {
      kernel_bytes_ += *in_kernel * sample.weight;
    } else {
      finished_.push_back({now_ms, now_ms - sample.began_ms});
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
  std::vector<millis> times_ms;
  for (const finished_sample& sample : finished_) {
    if (now_ms - sample.ended_ms < window_ms) {
      times_ms.push_back(sample.took_ms);
    }
  }
  // A burst that has only just been written would otherwise look quick.
  std::ranges::sort(times_ms);
  const millis usual_ms = times_ms.empty() ? 0 : times_ms[times_ms.size() / 2];
  for (const pending_sample& sample : pending_) {
    if (now_ms - sample.began_ms >= usual_ms) {
      times_ms.push_back(now_ms - sample.began_ms);
    }
  }
  if (times_ms.empty()) {
    return {.busy_ms = busy_ms_};
  }
  std::ranges::sort(times_ms);
  return {.median_ms = times_ms[times_ms.size() / 2],
          .p90_ms = times_ms[times_ms.size() * 9 / 10],
          .samples = times_ms.size(),
          .unsent_bytes = kernel_bytes_,
          .busy_ms = busy_ms_};
}

}  // namespace touchline::http
