// Asks the processor for all of an object that is about to be written to.
#pragma once

#include <cstddef>

namespace touchline::util {

template <class Object>
void prefetch(const Object& object) {
  constexpr std::size_t line_bytes = 64;
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t at = 0; at < sizeof object; at += line_bytes) {
    __builtin_prefetch(bytes + at, 1);
  }
  __builtin_prefetch(bytes + sizeof object - 1, 1);
  asm volatile("");  // or g++ takes the function for one without effect, and drops calls to it
}

}  // namespace touchline::util
