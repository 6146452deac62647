// Takes RTMP calls until one has the URL's stream key, and then gives that caller's video as FLV. Callers are
// heard side by side, so one that is wrong or silent keeps nobody out.
#pragma once

#include <optional>

#include "ingest/rtmp_session.h"
#include "io/socket.h"
#include "transcoder/av.h"

namespace touchline::ingest {

class rtmp_listener {
 public:
  /// Blocks until a caller publishes. Throws if it cannot listen. A negative time is no limit.
  rtmp_listener(std::string_view url, millis max_silence_ms);
  rtmp_listener(const rtmp_listener&) = delete;
  rtmp_listener& operator=(const rtmp_listener&) = delete;
  ~rtmp_listener() = default;

  /// For a demuxer to read. It fails with ETIMEDOUT once the caller has been silent for too long, and with
  /// ECONNRESET if it has gone without ending its stream.
  [[nodiscard]] AVIOContext* stream() const { return stream_.get(); }

 private:
  struct caller {
    io::unique_fd socket;
    rtmp_session session;

    /// Deals with what has arrived. False once it has hung up or been refused.
    bool hear();
  };

  static caller await_publisher(std::string_view url);
  int read(std::uint8_t* out, int size);

  caller source_;
  millis max_silence_ms_;
  std::string flv_;
  int end_ = 0;  // as an error of FFmpeg's
  av::byte_stream stream_ = av::read_through<&rtmp_listener::read>(*this);
};

}  // namespace touchline::ingest
