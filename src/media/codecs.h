// What a sample entry says of its codec.
#pragma once

#include <cstdint>
#include <string>

#include "media/boxes.h"
#include "model/match.pb.h"

namespace touchline::media {

/// The name of one entry of an `stsd` box (RFC 6381). Letters, digits, '.' and '-' only; empty if its
/// configuration is damaged. An unknown codec has just its type, by which a player can still pass it over.
std::string codec_string(const box& sample_entry);

/// Of such a name.
bool is_sound_codec(std::string_view name);

/// The boxes that follow its fixed fields. Empty if the codec is unknown.
std::string_view children_of(const box& sample_entry);

/// Of sound. 0 if the codec is unknown.
std::uint32_t channel_count(const box& sample_entry);

/// By its `colr` box, or else its sequence parameter set.
model::video_range range_of(const box& sample_entry);

/// Of an initialisation segment whose first track is AAC-LC, with its sample rate for a timescale. Otherwise
/// 0.
std::uint32_t aac_channels(std::string_view init, std::uint32_t timescale);

/// All that bears on how its samples are decoded and shown, without names and bit rates.
std::string decoder_configuration(const box& sample_entry);

}  // namespace touchline::media
