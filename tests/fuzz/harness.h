// libFuzzer's entry point. Each target defines fuzz_one, and states what must hold with require().
#pragma once

#include <cstdint>
#include <cstdlib>
#include <string_view>

void fuzz_one(std::string_view input);

inline void require(bool holds) {
  if (!holds) {
    std::abort();
  }
}

// NOLINTNEXTLINE(misc-definitions-in-headers): each target is one file.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz_one({reinterpret_cast<const char*>(data), size});
  return 0;
}
