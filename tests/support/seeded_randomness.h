// While one exists, libsodium's random bytes follow from a seed. Session ids decide where viewers go, so a
// simulation would not otherwise replay.
#pragma once

#include <sodium.h>

#include <algorithm>
#include <random>
#include <span>

namespace touchline::testing {

class seeded_randomness {
 public:
  explicit seeded_randomness(std::uint64_t seed) {
    generator().seed(seed);
    static randombytes_implementation seeded{
        .implementation_name = [] { return "seeded"; },
        .random = [] { return static_cast<std::uint32_t>(generator()()); },
        .stir = nullptr,
        .uniform = nullptr,
        .buf =
            [](void* bytes, std::size_t size) {
              std::ranges::generate(std::span(static_cast<unsigned char*>(bytes), size),
                                    [] { return static_cast<unsigned char>(generator()()); });
            },
        .close = nullptr};
    randombytes_set_implementation(&seeded);
  }
  ~seeded_randomness() { randombytes_set_implementation(&randombytes_sysrandom_implementation); }
  seeded_randomness(const seeded_randomness&) = delete;
  seeded_randomness& operator=(const seeded_randomness&) = delete;

 private:
  static std::mt19937_64& generator() {
    static std::mt19937_64 shared;  // NOLINT(cert-msc32-c,cert-msc51-cpp): it is meant to repeat
    return shared;
  }
};

}  // namespace touchline::testing
