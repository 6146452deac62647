// Where a segment's parts end. A CMAF chunk ends with its `mdat` box, and stand-in bytes mark their parts in
// the same way.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace touchline::media {

constexpr std::uint32_t max_parts = 32;

/// Removes the boxes up to and including the first `mdat`. Nothing until all of them are there.
std::optional<std::string_view> take_part(std::string_view& bytes);

/// At most `planned` parts, of which the last has all that is left. None if only one is planned, or if the
/// bytes mark none.
std::vector<std::string_view> split_parts(std::string_view segment, std::uint32_t planned);

/// What falls to the part at `index` when `total` is divided among `planned`. The shares add up to it.
constexpr std::uint32_t part_share(std::uint32_t total, std::uint32_t index, std::uint32_t planned) {
  return static_cast<std::uint32_t>((std::uint64_t{total} * (index + 1) / planned) -
                                    (std::uint64_t{total} * index / planned));
}

}  // namespace touchline::media
