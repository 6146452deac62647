// A repeat must be told from a conflict for the whole match, long after the bytes are gone. So each segment
// and event leaves a fingerprint, 8 bytes of its hash, and the fingerprints are stored in pages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "util/bytes.h"
#include "util/types.h"

namespace touchline::origin {

constexpr std::size_t fingerprint_bytes = 8;
constexpr std::uint64_t segments_a_page = 64;
constexpr std::uint64_t events_a_page = 1024;

inline std::string event_fingerprint(std::string_view canonical) {
  return util::sha256(canonical).substr(0, fingerprint_bytes);
}

inline std::string segment_fingerprint(const std::string& base_hash, millis time_ms) {
  return util::sha256(base_hash + std::to_string(time_ms)).substr(0, fingerprint_bytes);
}

/// Empty if the page is too short.
inline std::string_view fingerprint_at(std::string_view page, std::uint64_t place) {
  return place < page.size() / fingerprint_bytes ? page.substr(place * fingerprint_bytes, fingerprint_bytes)
                                                 : std::string_view();
}

}  // namespace touchline::origin
