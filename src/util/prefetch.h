// Asks the processor for all of an object that is about to be written to.
#pragma once

#include <cstddef>
#include <span>

namespace touchline::util {

inline void prefetch_bytes(std::span<const std::byte> bytes) {
  constexpr std::size_t line_bytes = 64;
  for (std::size_t at = 0; at < bytes.size(); at += line_bytes) {
    __builtin_prefetch(&bytes[at], 1);
  }
  __builtin_prefetch(&bytes.back(), 1);
  asm volatile("");  // or g++ takes the function for one without effect, and drops calls to it
}

template <class Object>
void prefetch(const Object& object) {
  prefetch_bytes(std::as_bytes(std::span(&object, 1)));
}

}  // namespace touchline::util
