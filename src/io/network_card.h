// What a host's network card says of itself.
#pragma once

#include <optional>
#include <string>

namespace touchline::io {

/// The speed of the card that has this host's address. Nothing if it has none, or if no device is behind it:
/// a bridge or a container's interface reports a figure that bounds nothing. It blocks while a name is looked
/// up.
std::optional<double> card_mbit_s(const std::string& host);

/// The same by the card's folder in /sys/class/net.
std::optional<double> card_mbit_s_in(const std::string& folder);

}  // namespace touchline::io
