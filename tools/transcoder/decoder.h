// Decodes one track. A packet that cannot be decoded costs only itself.
#pragma once

#include <functional>

#include "transcoder/omissions.h"
#include "transcoder/packet_source.h"

namespace touchline::ingest {

class decoder {
 public:
  /// The frame's `pts` is in microseconds, and is always set.
  using handler = std::function<void(AVFrame& frame, const stream_format& format)>;

  decoder(int threads, omissions& left_out, handler on_frame)
      : threads_(threads), left_out_(left_out), on_frame_(std::move(on_frame)) {}

  /// Throws if the picture's codec is unknown.
  void add(const source_packet& packet);
  /// Gives the frames that it still holds.
  void flush();
  /// What the pictures themselves say. Only while it is giving one.
  [[nodiscard]] AVRational coded_rate() const { return codec_->framerate; }

 private:
  void open(const AVCodecParameters& parameters);
  void note_undecodable();
  void decode(const AVPacket* packet);

  int threads_;
  omissions& left_out_;
  handler on_frame_;
  std::shared_ptr<const stream_format> format_;
  av::codec codec_;  // null if there is none for the format
  std::int64_t next_us_ = 0;
  int fruitless_packets_ = 0;  // since the last frame
};

}  // namespace touchline::ingest
