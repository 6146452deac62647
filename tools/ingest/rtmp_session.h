// The server's side of one RTMP caller, as bytes in and bytes out. It gives video, as FLV, only once the
// caller has asked to publish under the right path. FFmpeg's own listener takes any caller, whatever it asks.
#pragma once

#include <utility>

#include "ingest/rtmp_chunks.h"

namespace touchline::ingest {

class rtmp_session {
 public:
  enum class stage : std::uint8_t { greeting, confirming, asking, publishing, finished, refused };

  /// `path` is as in the URL, such as live/KEY. A caller's own must be that, or lie under it.
  explicit rtmp_session(std::string path) : path_(std::move(path)) {}

  void receive(std::string_view bytes);
  std::string take_replies() { return std::exchange(replies_, {}); }
  std::string take_flv() { return std::exchange(flv_, {}); }
  [[nodiscard]] stage current() const { return stage_; }

 private:
  void shake_hands(std::string_view& input);
  void on_command(std::string_view body);
  void on_publish(std::string_view name);
  void add_to_flv(const rtmp_message& message);
  void reply(const rtmp_message& message) { replies_ += rtmp_chunks_of(message); }

  std::string path_;
  stage stage_ = stage::greeting;
  rtmp_chunk_reader chunks_;
  std::string unread_;
  std::string app_;
  std::string replies_;
  std::string flv_;
  bool flv_begun_ = false;
  std::uint64_t received_bytes_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;
};

}  // namespace touchline::ingest
