// Nearly every event is a tracking frame, and a tree of JSON costs many times what its figures do. This reads
// a plain frame without one: a sound, numbered frame with the manual's fields and spellings, and no others.
// It decides nothing. Any other line is left to the general reader, which would say the same of this one.
#pragma once

#include <optional>
#include <string_view>

#include "overlay/input/event_content.h"
#include "overlay/input/events.h"

namespace touchline::overlay {

std::optional<event> parse_plain_frame(std::string_view line);
std::optional<tracking_frame> read_plain_frame(std::string_view line);

}  // namespace touchline::overlay
