// Verifies that one segment can take bands, as far as it has come, and in every rendition that it holds.
#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "pixels/verification.h"

namespace touchline::origin {

class band_verifier {
 public:
  /// The cause and the mend for a 422, or nothing. `so_far` is whole parts, of which only those that it has
  /// not seen are decoded. Any thread may call it. Throws if this machine has no decoder.
  std::optional<std::string> verify(const std::string& init, bool multiplex, std::string_view so_far);

 private:
  struct rendition {
    rendition(std::uint32_t id, std::string init) : id_in_multiplex(id), verifier(std::move(init)) {}
    std::optional<std::string> verify_next(std::string_view parts);

    std::uint32_t id_in_multiplex;  // 0 unless the segment is one
    pixels::part_verifier verifier;
  };

  void begin(const std::string& init, bool multiplex);

  std::mutex mutex_;
  std::string init_;
  std::deque<rendition> renditions_;
  std::size_t verified_bytes_ = 0;
  std::optional<std::string> refusal_;  // of what follows them
};

}  // namespace touchline::origin
