// Takes RTMP calls until one has the URL's stream key, and then gives that caller's video as FLV. Callers are
// heard side by side, so one that is wrong or silent keeps nobody out.
#pragma once

#include <functional>

#include "ingest/rtmp_session.h"
#include "io/socket.h"
#include "transcoder/av.h"

namespace touchline::ingest {

class rtmp_listener {
 public:
  /// Blocks until a caller publishes. Throws if it cannot listen. `gives_up` is asked before each read, and
  /// while it waits.
  rtmp_listener(std::string_view url, std::function<bool()> gives_up);
  rtmp_listener(const rtmp_listener&) = delete;
  rtmp_listener& operator=(const rtmp_listener&) = delete;
  ~rtmp_listener() = default;

  /// For a demuxer to read. It fails with ECONNRESET if the caller has gone without ending its stream.
  [[nodiscard]] AVIOContext* stream() const { return stream_.get(); }

 private:
  struct caller {
    io::unique_fd socket;
    rtmp_session session;

    /// Deals with what has arrived. False once it has hung up or been refused.
    bool hear();
  };

  caller await_publisher(std::string_view url);
  int read(std::uint8_t* out, int size);

  std::function<bool()> gives_up_;
  caller source_;
  std::string flv_;
  int end_ = 0;  // as an error of FFmpeg's
  av::byte_stream stream_ = av::read_through<&rtmp_listener::read>(*this);
};

}  // namespace touchline::ingest
