// A repeat must be told from a conflict for the whole match, long after the bytes are gone. So each segment
// and event leaves a print, 8 bytes of its hash, and the prints are stored in pages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "util/bytes.h"
#include "util/types.h"

namespace touchline::origin {

constexpr std::size_t print_bytes = 8;
constexpr std::uint64_t segments_a_page = 64;
constexpr std::uint64_t events_a_page = 1024;

inline std::string event_print(std::string_view canonical) {
  return util::sha256(canonical).substr(0, print_bytes);
}

inline std::string segment_print(const std::string& base_hash, millis time_ms) {
  return util::sha256(base_hash + std::to_string(time_ms)).substr(0, print_bytes);
}

/// Empty if the page is too short.
inline std::string_view print_at(std::string_view page, std::uint64_t place) {
  return place < page.size() / print_bytes ? page.substr(place * print_bytes, print_bytes)
                                           : std::string_view();
}

}  // namespace touchline::origin
