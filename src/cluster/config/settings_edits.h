// Changes to the text of a settings file, which leave the operator's own edits and comments as they are.
#pragma once

#include <string>

#include "cluster/config/settings_file.h"

namespace touchline::cluster {

// `file` is what `text` was read as. Read the result again before any other edit.

std::string with_origin_removed(const std::string& text, const settings_file& file, std::string_view origin);
/// For the node at that place in the file.
std::string with_ports(std::string text, std::size_t place, std::uint16_t port, std::uint16_t peer_port);
std::string with_origin_rtt(const std::string& text, std::uint32_t rtt_ms);

}  // namespace touchline::cluster
