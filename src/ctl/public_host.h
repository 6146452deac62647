// Whether the public could reach a host, going by its name or address alone.
#pragma once

#include <string>

namespace touchline::ctl {

/// False for a private address, a name with no domain, and the domains that are kept for tests and private
/// use.
bool looks_public(const std::string& host);

}  // namespace touchline::ctl
