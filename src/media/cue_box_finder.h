// Finds the `emsg` boxes with SCTE-35 cues in an MP4 file that is read in pieces. It needs only the start of
// every other box, and its memory is bounded.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

namespace touchline::media {

class cue_box_finder {
 public:
  /// The offset of the next byte that it needs.
  [[nodiscard]] std::int64_t wanted() const { return box_at_ + std::ssize(box_); }
  /// The file has these bytes at that offset. They are ignored unless they include the one that is wanted.
  void read(std::int64_t offset, std::string_view bytes);
  /// Removes the boxes that come before that offset, and gives them as cue_boxes_of() would.
  std::string take_before(std::int64_t offset);
  /// Drops the boxes of fragments that end before that offset.
  void skip_to(std::int64_t offset);

 private:
  struct found_box {
    std::int64_t at = 0;
    std::string bytes;
    std::int64_t fragment_end = INT64_MAX;
  };

  /// Of the box that is being read, or of its header until that is whole.
  [[nodiscard]] std::uint64_t size() const;
  [[nodiscard]] std::size_t needed() const;
  void end_box();

  std::int64_t box_at_ = 0;
  std::string box_;  // so far
  std::deque<found_box> found_;
};

}  // namespace touchline::media
