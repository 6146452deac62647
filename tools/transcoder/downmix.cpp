#include "transcoder/downmix.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace touchline::ingest {
namespace {

constexpr double half_power = 1 / std::numbers::sqrt2;
/// The gain is back within two seconds.
constexpr float recovery = 0.5F / sample_rate;
/// Damaged sound can decode to anything, on which the encoder would fail.
constexpr float max_level = 16;
/// The library's own limit, to which it may fill the matrix.
constexpr int max_channels = 64;

/// Empty unless the layout is one of surround sound.
std::vector<sound_buffer::sample> surround_weights(const AVChannelLayout& layout) {
  AVChannelLayout stereo{};
  av_channel_layout_default(&stereo, 2);
  std::vector<double> matrix(max_channels * max_channels);
  if (layout.order != AV_CHANNEL_ORDER_NATIVE || layout.nb_channels <= 2 ||
      swr_build_matrix2(&layout, &stereo, half_power, half_power, 0, INT_MAX, 1, matrix.data(), max_channels,
                        AV_MATRIX_ENCODING_NONE, nullptr) < 0) {
    return {};
  }
  std::vector<sound_buffer::sample> weights;
  for (int channel = 0; channel < layout.nb_channels; ++channel) {
    const sound_buffer::sample weight{static_cast<float>(matrix[channel]),
                                      static_cast<float>(matrix[max_channels + channel])};
    // The library has no place for low-frequency or height channels. A label may be a muxer's guess, and the
    // channel a commentary.
    weights.push_back(weight == sound_buffer::sample{} ? sound_buffer::sample{0.5, 0.5} : weight);
  }
  return weights;
}

}  // namespace

downmix::downmix(const AVChannelLayout& layout) : weights_(surround_weights(layout)) {
  while (std::ssize(weights_) + 2 <= layout.nb_channels) {
    weights_.insert(weights_.end(), {{1, 0}, {0, 1}});
  }
  weights_.resize(layout.nb_channels, {half_power, half_power});
}

std::vector<sound_buffer::sample> downmix::mix(std::span<const float> levels) {
  std::vector<sound_buffer::sample> mixed(levels.size() / weights_.size());
  auto next = levels.begin();
  for (auto& [left, right] : mixed) {
    for (const auto& [to_left, to_right] : weights_) {
      if (const float level = *next++; std::abs(level) <= max_level) {
        left += level * to_left;
        right += level * to_right;
      }
    }
    if (weights_.size() > 2) {
      gain_ = std::min(gain_ + recovery, 1 / std::max({std::abs(left), std::abs(right), 1.0F}));
      left *= gain_;
      right *= gain_;
    }
  }
  return mixed;
}

}  // namespace touchline::ingest
