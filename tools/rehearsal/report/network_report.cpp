#include "rehearsal/report/network_report.h"

#include <algorithm>
#include <cmath>

namespace touchline::rehearsal {
namespace {

using util::json;

constexpr double bytes_per_mbit = 1e6 / 8;

double rounded(double value) {
  return std::round(value * 1000) / 1000;
}

/// Each sample tells of the second before it.
std::uint32_t whole_seconds(const std::vector<second_sample>& samples) {
  return static_cast<std::uint32_t>(std::max<std::size_t>(samples.size(), 1) - 1);
}

/// The seconds in which the link was at its slowest.
struct tightest_time {
  double mbit_s = 0;
  double seconds = 0;
  double answer_bytes = 0;
  double carried_bytes = 0;
  double download_bytes = 0;
  std::uint64_t viewers = 0;

  [[nodiscard]] double share_of_link(double bytes) const {
    return rounded(bytes / (seconds * mbit_s * bytes_per_mbit));
  }
};

tightest_time find_tightest(const scenario& settings, const std::vector<second_sample>& samples,
                            const counters& results) {
  tightest_time tightest{.mbit_s = shared_mbit_s_at(settings, 0)};
  for (std::uint32_t second = 0; second < whole_seconds(samples); ++second) {
    const double mbit_s = shared_mbit_s_at(settings, second + 0.5);
    if (mbit_s < tightest.mbit_s) {
      tightest = {.mbit_s = mbit_s};
    }
    if (mbit_s == tightest.mbit_s) {
      const second_sample& sample = samples[second + 1];
      ++tightest.seconds;
      tightest.answer_bytes += static_cast<double>(results.at(count::answer_bytes, second));
      tightest.carried_bytes += static_cast<double>(sample.network.queue.bytes);
      tightest.download_bytes += static_cast<double>(sample.network.download_bytes);
      tightest.viewers = std::max(tightest.viewers, sample.viewers);
    }
  }
  return tightest;
}

}  // namespace

json shared_queue_figures(const scenario& settings, const std::vector<second_sample>& samples,
                          const counters& results) {
  if (whole_seconds(samples) == 0) {
    return json::object();
  }
  std::uint64_t packets = 0;
  std::uint64_t dropped = 0;
  double lag_ms = 0;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    packets += samples[index].network.queue.packets;
    dropped += samples[index].network.queue.dropped;
    lag_ms = std::max(lag_ms, samples[index].network.line_lag_ms);
  }
  const tightest_time tightest = find_tightest(settings, samples, results);
  const std::uint64_t answer_bytes =
      results.total(count::answer_bytes) /
      std::max<std::uint64_t>(results.total(count::answers) - results.total(count::from_cdn), 1);
  const double period_bytes = tightest.mbit_s * bytes_per_mbit * segment_period_ms / 1000;
  return {{"packets", packets},
          {"dropped", dropped},
          {"least_mbit_s", tightest.mbit_s},
          {"goodput_share", tightest.share_of_link(tightest.answer_bytes)},
          {"carried_share", tightest.share_of_link(tightest.carried_bytes)},
          {"downloads_share", tightest.share_of_link(tightest.download_bytes)},
          {"viewers", tightest.viewers},
          {"viewers_that_fit",
           answer_bytes == 0 ? json() : json(static_cast<std::uint64_t>(period_bytes) / answer_bytes)},
          {"line_lag_max_ms", rounded(lag_ms)},
          {"line_cpu_s", rounded(samples.back().network.line_cpu_s - samples.front().network.line_cpu_s)}};
}

json shared_queue_by_second(const scenario& settings, const std::vector<second_sample>& samples,
                            const counters& results) {
  json all = json::object();
  const auto mbit = [](std::uint64_t bytes) { return rounded(static_cast<double>(bytes) / bytes_per_mbit); };
  for (std::uint32_t second = 0; second < whole_seconds(samples); ++second) {
    const network_sample& sample = samples[second + 1].network;
    all["link_mbit"].push_back(shared_mbit_s_at(settings, second + 0.5));
    all["carried_mbit"].push_back(mbit(sample.queue.bytes));
    all["goodput_mbit"].push_back(mbit(results.at(count::answer_bytes, second)));
    all["dropped"].push_back(sample.queue.dropped);
    all["queue_max_ms"].push_back(rounded(sample.queue.longest_wait_ms));
    all["line_lag_max_ms"].push_back(rounded(sample.line_lag_ms));
  }
  return all;
}

}  // namespace touchline::rehearsal
