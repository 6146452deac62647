// How a machine is coping, in the words that operators, players and other machines are told.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace touchline {

enum class load_state : std::uint8_t {
  on_time,  // its viewers wait under 300 ms
  slow,     // they wait longer, within the promise
  full,     // one more, after the worst loss to be survived, would pass the promise
};

/// The largest part of the wait, at a machine that is not on time.
enum class shortage : std::uint8_t { none, compositing, processor, network };

constexpr std::string_view name_of(load_state state) {
  return std::array<std::string_view, 3>{"on_time", "slow", "full"}.at(static_cast<std::size_t>(state));
}

constexpr std::string_view name_of(shortage part) {
  return std::array<std::string_view, 4>{"none", "compositing", "processor", "network"}.at(
      static_cast<std::size_t>(part));
}

}  // namespace touchline
