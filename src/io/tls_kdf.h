// TLS 1.3's key derivation (RFC 8446, 7.1), for our record layer and for OpenSSL's handshakes.
//
// A handshake derives about twenty values. OpenSSL's own function looks its hash up by name for each, and
// allocates a dozen times, which costs several times what the hashing does (journal/cheaper-handshakes.md).
// This one frames the same input for an HMAC of OpenSSL's that is kept ready. The key schedule is libssl's.
#pragma once

#include <absl/functional/function_ref.h>
#include <openssl/types.h>

#include <span>
#include <string_view>

namespace touchline::io {

/// HKDF-Expand-Label. A secret of 48 bytes goes with SHA-384, and one of 32 with SHA-256.
void expand_label(std::string_view secret, std::string_view label, std::string_view context,
                  std::span<unsigned char> into);

/// Like SSL_CTX_new, for sessions that derive their keys here. On a host that allows only FIPS algorithms,
/// they use OpenSSL's function after all.
SSL_CTX* new_context_with_own_kdf();

using derivation_observer = absl::FunctionRef<void(std::string_view label, std::string_view value)>;
/// Like SSL_do_handshake. The observer is shown each value that the session expands here.
int do_handshake(SSL* session, derivation_observer observer);

}  // namespace touchline::io
