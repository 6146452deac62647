// Content keys are stored, backed up and shipped only in this form: AES key wrap (RFC 3394) under the
// cluster's `wrapping_key`.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cluster/config/secrets.h"

namespace touchline::cluster {

/// Throws if this node has no wrapping key.
std::string wrap_key(const keys& secrets, std::string_view content_key);

/// Nothing if it was wrapped under no key that this node has.
std::optional<std::string> unwrap_key(const keys& secrets, std::string_view wrapped);

}  // namespace touchline::cluster
