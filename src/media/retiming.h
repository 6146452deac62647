// Moves an fMP4 media segment in time. No sample is decoded.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "model/match.pb.h"

namespace touchline::media {

/// Ticks of one timescale in another, to the nearest. Like a timestamp, it wraps round. `from` is not 0.
std::int64_t rescale(std::int64_t ticks, std::uint32_t from, std::uint32_t to);

/// The segment, or a part of one, with each stream's `shift` and `lead`. Its own events move with the first
/// stream, whose timescale is given. Indexes (`sidx`) are dropped, and bytes that are not boxes are kept.
std::string retime(std::string_view segment, std::span<const model::retiming> streams,
                   std::uint32_t timescale);

}  // namespace touchline::media
