// Takes the tags of Enhanced RTMP out of FLV. FFmpeg 5 predates them, and would take each for a damaged frame
// of the one video or audio stream that it knows of.
#pragma once

#include <set>
#include <string>
#include <string_view>

namespace touchline::ingest {

class flv_filter {
 public:
  /// `bytes` go on from the last call's, and the first call's from the file's header. Gives whole tags.
  std::string pass(std::string_view bytes);

  [[nodiscard]] const std::set<std::string>& left_out() const { return left_out_; }
  /// Empty unless it is the picture that cannot be read.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }

 private:
  bool keeps_video(std::string_view body);
  bool keeps_sound(std::string_view body);

  std::string unread_;
  bool is_lost_ = false;  // in bytes that are not tags, through which FFmpeg finds its own way
  std::set<std::string> left_out_;
  std::string refusal_;
};

}  // namespace touchline::ingest
