#include "transcoder/orientation.h"

#include <array>
#include <cmath>
#include <cstring>

namespace touchline::ingest {

/// The pixel at (x, y) is shown at (ax + cy, bx + dy).
orientation orientation::of(const std::uint8_t* display_matrix) {
  if (display_matrix == nullptr) {
    return {};
  }
  constexpr double tangent_of_a_degree = 0.0175;
  std::array<std::int32_t, 5> matrix{};
  std::memcpy(matrix.data(), display_matrix, sizeof matrix);
  const auto [a, b, perspective, c, d] = matrix;
  const double straight = std::hypot(a, d);
  const double across = std::hypot(b, c);
  return across > straight ? orientation{true, c < 0, b<0, straight> across * tangent_of_a_degree}
                           : orientation{false, a < 0, d<0, across> straight * tangent_of_a_degree};
}

std::string orientation::filters() const {
  return std::string(transposed ? "transpose=cclock_flip," : "") + (mirrored ? "hflip," : "") +
         (flipped ? "vflip," : "");
}

}  // namespace touchline::ingest
