// What an operator gives is tried by the code that will draw it. Each check returns why the bands at 720p
// would not show all of it legibly, with the mend, or nothing. They are too slow for the loop, and throw if
// the painter cannot be loaded.
#pragma once

#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "pixels/band_cache.h"
#include "pixels/band_content.h"
#include "util/json.h"

namespace touchline::pixels {

/// `descriptor` needs only `sponsor` and `sponsor_details`, and `logo` is an image file or empty.
std::string check_sponsor(util::json descriptor, std::string_view logo);
std::string check_crest(std::string_view image);
std::string check_players(const model::looks& looks);
/// Its font, colours, phrases and teams.
std::string check_theme(const model::looks& looks);

/// Every band in its place, as one image.
image draw_all_bands(const layout& places, const util::json& descriptor, const number_style& style,
                     const image_files& images);

}  // namespace touchline::pixels
