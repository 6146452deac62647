// Gives machines on loopback a link of limited speed each, with the kernel's traffic shaper. It works only in
// a private network, so the host's own interfaces are never touched.
#pragma once

#include <string>
#include <vector>

namespace touchline::local {

/// Caps all that each of these addresses sends through the device. Returns why it could not, or empty text.
std::string limit_links(const std::string& device, const std::vector<std::string>& addresses, double mbit_s);

}  // namespace touchline::local
