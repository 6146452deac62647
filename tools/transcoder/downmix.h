// Mixes every channel of a stream into stereo. Surround sound has the usual weights. Channels with no labels,
// as broadcasters send them, are pairs of left and right. Each keeps its level, and the sum is turned down
// only while it would clip.
#pragma once

#include <span>
#include <vector>

#include "ingest/sound_buffer.h"
#include "transcoder/av.h"

namespace touchline::ingest {

class downmix {
 public:
  explicit downmix(const AVChannelLayout& layout);

  /// The channels' levels are interleaved.
  std::vector<sound_buffer::sample> mix(std::span<const float> levels);

 private:
  std::vector<sound_buffer::sample> weights_;  // by channel
  float gain_ = 1;
};

}  // namespace touchline::ingest
