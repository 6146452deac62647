// Hashes decoded pictures, to tell one source from another that has the same timestamps. Decoding is exact,
// so a digest is the same on any host. It stays with the frame through the filters.
//
// Different sources can show the same still picture, such as black, bars or a slate. So a digest also covers
// the picture before the latest motion, and there is none until the picture has moved.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "transcoder/av.h"

namespace touchline::ingest {

class picture_digester {
 public:
  /// For each picture in turn.
  void attach_digest(AVFrame& decoded);

 private:
  std::string last_samples_;
  std::optional<std::uint64_t> before_motion_;
};

/// Empty if it has none.
std::string_view digest_of(const AVFrame& filtered);

}  // namespace touchline::ingest
