// One opening of the input: a file, a pipe, a call that was made, or one that was taken. It never times out,
// since a silent source may only have paused. Another thread can see the silence, and hang up.
#pragma once

#include <atomic>

#include "transcoder/mp4_cues.h"
#include "transcoder/read_settings.h"
#include "transcoder/rtmp_listener.h"

namespace touchline::ingest {

class connection {
 public:
  explicit connection(const read_settings& settings);
  connection(const connection&) = delete;
  connection& operator=(const connection&) = delete;
  ~connection();

  /// Blocks until the input's format is known. Throws if it cannot be read.
  void open();
  [[nodiscard]] bool is(const char* formats) const { return av::is_one_of(*format_, formats); }
  /// Null for a format that does its own reading, such as RTSP.
  [[nodiscard]] AVIOContext* bytes() const { return listener_ ? listener_->stream() : bytes_.get(); }
  /// Gives it to FFmpeg's demuxer for its format, which must not outlive it. Throws if that fails.
  av::input demux();
  /// Null unless MP4 is being demultiplexed.
  [[nodiscard]] mp4_cues* cue_boxes() { return cue_boxes_ ? &*cue_boxes_ : nullptr; }
  /// In place of demux(), for the format whose files are fetched and demultiplexed one by one.
  void leave_to_hls();
  void count_packet() { ++packets_; }

  /// All that the peer sent has been read.
  [[nodiscard]] bool is_closed() const;
  /// Reading has stopped with that error of FFmpeg's, which was a fault of the connection, and not the
  /// source's own hanging up.
  [[nodiscard]] bool broke(int cause) const;

  // These four are for any thread.

  /// For how long a peer has been waited for that could vanish unnoticed. 0 for other inputs.
  [[nodiscard]] std::int64_t silent_us() const { return can_die_unnoticed_ ? silent_us_.load() : 0; }
  /// It has a size, so to open it again would repeat it.
  [[nodiscard]] bool is_file() const { return is_file_; }
  /// Makes whatever waits for it fail.
  void hang_up() { hung_up_ = true; }
  [[nodiscard]] bool is_hung_up() const { return hung_up_; }

 private:
  void open_bytes();
  void check(int result) const;
  [[nodiscard]] const char* advice(int error) const;
  bool on_wait();

  const read_settings& settings_;
  AVIOInterruptCB interrupt_;
  av::dictionary options_;  // that nothing has taken yet
  const AVInputFormat* format_;
  std::optional<rtmp_listener> listener_;
  av::file bytes_;
  std::optional<mp4_cues> cue_boxes_;
  std::int64_t heard_us_;
  std::int64_t bytes_heard_ = 0;  // by then
  std::int64_t packets_ = 0;      // since then
  std::atomic<std::int64_t> silent_us_ = 0;
  std::atomic<bool> can_die_unnoticed_;
  std::atomic<bool> is_file_ = false;
  std::atomic<bool> hung_up_ = false;
};

}  // namespace touchline::ingest
