// What the files of a track say of it for a master playlist, beyond what sealing needs.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "media/fmp4.h"
#include "model/match.pb.h"

namespace touchline::media {

/// Its range, channels, role and stated rates. Of a picture with its sound, the rates are those of both.
model::track track_details(std::string_view init);

/// Takes one more segment into its frame rate and its independence.
void add_measures(model::track& track, const segment_timing& timing, std::uint32_t timescale);

/// The init with its first track not enabled, which is how a file marks one that is not its default.
std::string as_alternative(std::string init);

/// States the role of each of its tracks, in order.
std::string with_roles(std::string_view init, std::span<const model::track_role> roles);

}  // namespace touchline::media
