// Walks ISO base media boxes in bytes that nobody has checked. Nothing here reads out of bounds: a box
// that overruns its parent ends the walk, and a field past the end of its box reads as 0.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string_view>

namespace touchline::media {

struct box {
  std::string_view type;
  std::string_view content;
  std::string_view whole;
};

/// Removes the first box from `bytes`. Nothing if they do not start with a whole one.
std::optional<box> take_box(std::string_view& bytes);

/// The content of the first box along a path of nested types, or empty.
std::string_view find_box(std::string_view bytes, std::initializer_list<std::string_view> path);

/// The timescale in the content of `mvhd` or `mdhd`, or the track's id in that of `tkhd`.
std::uint32_t field_after_dates(std::string_view content);

/// Big-endian fields, one after another.
class field_reader {
 public:
  explicit field_reader(std::string_view bytes) : rest_(bytes) {}

  std::uint64_t number(std::size_t width_bytes);
  std::uint32_t u32() { return static_cast<std::uint32_t>(number(4)); }
  field_reader& skip(std::size_t bytes);

  [[nodiscard]] std::string_view rest() const { return rest_; }
  [[nodiscard]] bool overran() const { return overran_; }

 private:
  std::string_view rest_;
  bool overran_ = false;
};

}  // namespace touchline::media
