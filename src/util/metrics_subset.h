// Exports a few metrics of the process's registry.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace touchline::util {

/// Those of `names` that this process has, in Prometheus's text format.
std::string metrics_text(std::span<const std::string_view> names);

}  // namespace touchline::util
