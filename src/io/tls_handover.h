// Takes a connection over from OpenSSL at the end of its handshake, as kernel TLS does.
//
// - OpenSSL must not read ahead, send a ticket by itself, or read or write data. Then it has used neither
//   application key, both sequence numbers are 0, and every byte after the peer's Finished is still the
//   caller's. Otherwise a nonce would be used twice.
// - From the handover on, OpenSSL cannot reach the connection. It is needed only to make or to read a ticket.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "io/tls.h"
#include "io/tls_records.h"

namespace touchline::io {

struct record_layer {
  record_writer writer;
  record_reader reader;
};

/// Like SSL_do_handshake, but the session remembers its traffic secrets.
int advance_handshake(SSL* session);

/// Call it as soon as that succeeds. Null if the records must stay with OpenSSL: on another
/// processor, for TLS 1.2 or ChaCha20, and for a peer that has asked for short records (RFC 6066, 4).
std::unique_ptr<record_layer> take_over_records(SSL* session);

/// For a server, after the handover: a NewSessionTicket message, or empty if none can be made.
std::string make_session_ticket(SSL* session);
/// For a client, once after the handover: saves the session that the message offers. False if it is
/// malformed.
bool read_session_ticket(SSL* session, std::string_view message);

}  // namespace touchline::io
