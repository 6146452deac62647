// A sponsor pays for what is on screen, so what an operator gives is tried by the code that will draw it.
#pragma once

#include <string>
#include <string_view>

#include "util/json.h"

namespace touchline::pixels {

/// Why its band at 720p would not show all of the sponsor legibly, with the mend, or nothing. `descriptor`
/// needs only `sponsor` and `sponsor_details`, and `logo` is an image file or empty. It is too slow for the
/// loop, and throws if the painter cannot be loaded.
std::string check_sponsor(const util::json& descriptor, std::string_view logo);

}  // namespace touchline::pixels
