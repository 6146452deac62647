// FFmpeg 5 keeps the first codec that it learns for each PID of MPEG-TS. This passes a live stream on, and
// ends it at a programme map that gives a PID another codec, so that a new demuxer can take over from there.
#pragma once

#include <map>
#include <optional>

#include "transcoder/av.h"

namespace touchline::ingest {

class codec_watch {
 public:
  explicit codec_watch(AVIOContext& source);
  codec_watch(const codec_watch&) = delete;
  codec_watch& operator=(const codec_watch&) = delete;
  ~codec_watch() = default;

  /// For a demuxer to read.
  [[nodiscard]] AVIOContext* stream() const { return stream_.get(); }
  /// False unless stream() has ended at a change. It then goes on, for a new demuxer.
  bool resume();

 private:
  int read(std::uint8_t* out, int size);
  void find_change();
  bool changes_a_codec(std::string_view map);

  AVIOContext& source_;
  av::byte_stream stream_;
  std::string bytes_;  // from the first that has not been both examined and passed on
  std::size_t examined_ = 0;
  std::size_t passed_ = 0;
  std::optional<std::size_t> change_at_;
  std::map<std::uint32_t, std::uint8_t> stream_types_;  // by programme and PID
};

}  // namespace touchline::ingest
