// Flags of `tfhd` and of `trun` (ISO 14496-12, 8.8.7 and 8.8.8).
#pragma once

#include <cstddef>
#include <cstdint>

namespace touchline::media {

constexpr std::uint64_t has_base_offset = 0x1;
constexpr std::uint64_t has_description_index = 0x2;
constexpr std::uint64_t has_default_duration = 0x8;
constexpr std::uint64_t has_default_size = 0x10;
constexpr std::uint64_t has_default_flags = 0x20;
constexpr std::uint64_t base_is_moof = 0x20000;

constexpr std::uint64_t has_data_offset = 0x1;
constexpr std::uint64_t has_first_flags = 0x4;
constexpr std::uint64_t has_durations = 0x100;
constexpr std::uint64_t has_sizes = 0x200;
constexpr std::uint64_t has_sample_flags = 0x400;
constexpr std::uint64_t has_composition_offsets = 0x800;

/// Of any full box, whose version and flags are one word.
constexpr std::uint64_t version_1 = 0x1000000;

/// In one segment. Six seconds of audio and video have under a thousand.
constexpr std::size_t max_samples = 20'000;

/// The width of a field that is there only if its flag is set.
constexpr std::size_t width_if(std::uint64_t flag, std::size_t width_bytes = 4) {
  return flag != 0 ? width_bytes : 0;
}

}  // namespace touchline::media
