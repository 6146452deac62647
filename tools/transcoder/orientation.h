// How a picture is to be turned and mirrored for display.
#pragma once

#include <cstdint>
#include <string>

namespace touchline::ingest {

/// In this order.
struct orientation {
  bool transposed = false;  // rows become columns
  bool mirrored = false;    // left for right
  bool flipped = false;     // top for bottom
  bool is_askew = false;    // a part of a right angle remains

  /// From FFmpeg's display matrix, which may be null.
  static orientation of(const std::uint8_t* display_matrix);
  /// Each is followed by a comma.
  [[nodiscard]] std::string filters() const;
  bool operator==(const orientation&) const = default;
};

}  // namespace touchline::ingest
