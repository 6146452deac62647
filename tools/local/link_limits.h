// Gives machines on loopback a link of limited speed each, with the kernel's traffic shaper. It works only in
// a private network, so the host's own interfaces are never touched.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace touchline::local {

/// Caps all that each of these addresses sends through the device. Returns why it could not, or empty text.
std::string limit_links(const std::string& device, const std::vector<std::string>& addresses, double mbit_s);

/// Caps the packets that each of these addresses passes on loopback. One is charged to the address that sends
/// it, or else to the one that gets it. Those of 127.0.0.1 are free, so that the machines can still be
/// watched.
std::string limit_packets(const std::vector<std::string>& addresses, std::uint32_t packets_s);

}  // namespace touchline::local
