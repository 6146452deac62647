// Tells tracking in another provider's units from metres about the centre spot. A refusal holds up the whole
// feed, so it is only for frames that people on or around a pitch cannot make.
#pragma once

#include <string>

#include "overlay/input/event_content.h"

namespace touchline::overlay {

/// The cause and the mend, or nothing if the frame can be in metres from the centre spot.
std::string check_units(const tracking_frame& frame);

}  // namespace touchline::overlay
