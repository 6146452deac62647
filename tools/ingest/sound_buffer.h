// One commentary's stereo samples, by their place on the timeline. Where none has come, it is silent.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>

namespace touchline::ingest {

constexpr int sample_rate = 48'000;

class sound_buffer {
 public:
  using sample = std::array<float, 2>;

  /// Samples that nearly follow the last are joined to them, since timestamps are rounded. Otherwise they
  /// replace whatever was at that position.
  void write(std::int64_t position, std::span<const sample> samples);
  [[nodiscard]] sample at(std::int64_t position) const;
  [[nodiscard]] bool has(std::int64_t position) const;
  /// Just past the last that was written.
  [[nodiscard]] std::int64_t end() const { return end_; }
  [[nodiscard]] bool empty() const { return samples_.empty(); }

 private:
  std::int64_t start_ = 0;
  std::int64_t end_ = 0;
  std::deque<std::optional<sample>> samples_;  // those near the end
};

}  // namespace touchline::ingest
