// Thrown by the code that rewrites video, for bytes that are damaged or use a feature that it does not
// handle.
#pragma once

#include <stdexcept>

namespace touchline::media {

/// what() is a clause for the publisher, such as "it is interlaced".
class unsupported : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void require(bool condition, const char* otherwise) {
  if (!condition) {
    throw unsupported(otherwise);
  }
}

}  // namespace touchline::media
