// Calls a CPIX or SPEKE key service over HTTP.
#pragma once

#include <functional>
#include <string>

#include "cluster/config/settings.h"

namespace touchline::origin {

/// Blocks for up to 3 s, and returns the answer. Throws std::runtime_error, whose text has no part of that.
using key_service_call = std::function<std::string(const std::string& url, const std::string& document)>;

/// The settings' files are read at each call, so new credentials need no restart.
key_service_call key_service_over_http(const cluster::key_service_settings& settings);

}  // namespace touchline::origin
