// Opens the segments of a finished HLS playlist for FFmpeg, which would skip at once each that fails. A
// recording can wait, so a server that is down is asked again. Of any HLS playlist, it also notes a download
// that breaks off, which FFmpeg does not report, and after which it may never find its place in fMP4 again.
#pragma once

#include <cstdint>
#include <optional>

#include "transcoder/av.h"

namespace touchline::ingest {

class segment_opener {
 public:
  /// Once a server has been down for `patience_us`, nothing more is asked of it.
  void take_over(AVFormatContext& context, std::optional<std::int64_t> patience_us);

  [[nodiscard]] bool any_broke_off() const { return any_broke_off_; }
  /// No segment has been opened since one could not be.
  [[nodiscard]] bool last_failed() const { return result_ < 0; }

 private:
  int open(AVFormatContext* context, AVIOContext** stream, const char* url, int flags,
           AVDictionary** options);

  decltype(AVFormatContext::io_open) open_once_ = nullptr;
  std::optional<std::int64_t> patience_us_;
  decltype(AVFormatContext::io_close2) close_ = nullptr;
  int result_ = 0;
  bool any_broke_off_ = false;
  bool given_up_ = false;
};

}  // namespace touchline::ingest
