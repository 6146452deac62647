// How a TLS server and its client agree on a version of HTTP (RFC 7301).
#pragma once

#include <openssl/types.h>

namespace touchline::io {

/// Lets the context's sessions use offer_http2().
void answer_alpn(SSL_CTX* context);
/// Call it before the handshake. A client that does not ask for HTTP/2 gets HTTP/1.1.
void offer_http2(SSL* session);
/// For a client that speaks nothing else. Call it before the handshake.
void ask_for_http2(SSL* session);
bool chose_http2(const SSL* session);

}  // namespace touchline::io
