#include "transcoder/caption_queue.h"

#include <cstring>

namespace touchline::ingest {
namespace {

/// cc_count has five bits.
constexpr std::size_t max_constructs_a_frame = 31;
/// Ten seconds at the highest rate that the standard allows.
constexpr std::size_t max_waiting = 6000;
constexpr unsigned cc_valid = 4;

}  // namespace

void caption_queue::take_from(AVFrame& picture) {
  const AVFrameSideData* captions = av_frame_get_side_data(&picture, AV_FRAME_DATA_A53_CC);
  if (captions == nullptr) {
    return;
  }
  construct next{.time_us = picture.pts};
  for (std::size_t at = 0; at + next.bytes.size() <= captions->size; at += next.bytes.size()) {
    if ((captions->data[at] & cc_valid) != 0 && waiting_.size() < max_waiting) {
      std::memcpy(next.bytes.data(), captions->data + at, next.bytes.size());
      waiting_.push_back(next);
    }
  }
  av_frame_remove_side_data(&picture, AV_FRAME_DATA_A53_CC);
}

std::string caption_queue::due_before(std::int64_t time_us) {
  std::string bytes;
  for (std::size_t count = 0;
       count < max_constructs_a_frame && !waiting_.empty() && waiting_.front().time_us < time_us; ++count) {
    bytes.append(waiting_.front().bytes.data(), waiting_.front().bytes.size());
    waiting_.pop_front();
  }
  return bytes;
}

}  // namespace touchline::ingest
