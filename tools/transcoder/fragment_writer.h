// Writes one fragmented MP4 stream in memory, and cuts it only where it is told to.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "transcoder/av.h"

namespace touchline::ingest {

class fragment_writer {
 public:
  /// One track for each encoder, which must outlive it.
  fragment_writer(std::span<const av::codec> encoders, std::int64_t segment_us);

  /// After the first cut().
  [[nodiscard]] const std::string& init() const { return init_; }
  /// Its times are in its encoder's time base.
  void add(std::size_t track, av::packet packet);
  /// Whether every track has all the packets that start before that time.
  [[nodiscard]] bool reaches(std::int64_t time, AVRational time_base) const;
  /// Takes those packets, as one fragment. It is empty if there are none.
  std::string cut(std::int64_t time, AVRational time_base);

 private:
  struct track {
    AVRational time_base{};
    std::deque<av::packet> packets;
    std::int64_t end = 0;
  };

  void open_buffer();
  std::string take_buffer();

  std::unique_ptr<AVFormatContext, decltype(&avformat_free_context)> context_{nullptr, avformat_free_context};
  std::vector<track> tracks_;
  std::string init_;
};

}  // namespace touchline::ingest
