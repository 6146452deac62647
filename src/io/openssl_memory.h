// OpenSSL frees a connection's traffic secrets, and its buffers of plain text, without wiping them.
#pragma once

namespace touchline::io {

/// Makes it wipe all that it frees. False if it has allocated something already, when that is too late.
[[nodiscard]] bool wipe_what_openssl_frees();

}  // namespace touchline::io
