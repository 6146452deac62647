// Opens the files of an HLS input for FFmpeg, which would skip at once each segment that fails. A recording
// can wait, so a server that is down is asked again. It also notes what FFmpeg does not report: a download
// that breaks off, after which it may never find its place in fMP4 again, and new settings in fMP4.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "transcoder/av.h"
#include "transcoder/init_watch.h"

namespace touchline::ingest {

class segment_opener {
 public:
  /// Before the input is opened. One that is not HLS is left alone.
  void take_over(AVFormatContext& context);
  /// Once it is open. When a recording's server has been down for `patience_us`, nothing more is asked of it.
  void start(AVFormatContext& context, std::optional<std::int64_t> patience_us);

  /// Of a media playlist.
  [[nodiscard]] const std::string& playlist_url() const { return playlist_url_; }
  [[nodiscard]] bool any_broke_off() const { return any_broke_off_; }
  /// No segment has been opened since one could not be.
  [[nodiscard]] bool last_failed() const { return result_ < 0; }
  /// From then on nothing is opened.
  [[nodiscard]] bool settings_changed() const { return inits_.has_changed(); }

 private:
  struct request {
    AVFormatContext* context;
    AVIOContext** stream;
    const char* url;
    int flags;
    const AVDictionary* options;
  };

  int open(const request& file);
  int open_and_examine(const request& file);
  static int open_once(const request& file);

  /// Some demuxers hand ours to an inner context, without its `opaque`.
  static inline decltype(AVFormatContext::io_open) library_open = nullptr;
  decltype(AVFormatContext::io_close2) close_ = nullptr;
  std::optional<std::int64_t> patience_us_;
  init_watch inits_;
  std::string playlist_url_;
  int result_ = 0;
  bool started_ = false;
  bool is_recording_ = false;
  bool any_broke_off_ = false;
  bool given_up_ = false;
};

}  // namespace touchline::ingest
