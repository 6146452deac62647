// Judges a server's certificate chain as a client would, before the server shows it to any.
#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <set>
#include <string>

namespace touchline::io {

/// How clients reach the server.
struct certificate_use {
  std::string host;     // a name or an address. If empty, no chain has faults
  std::string ca_file;  // trusted beside the system's authorities. This host may lack the file
};

struct certificate_report {
  std::set<std::string> faults;  // why a client would refuse it
  std::string top_issuer;        // who signed the last certificate of the chain
  bool ends_in_root = false;     // the last certificate signed itself
  bool trusted = false;          // the chain leads to an authority that this host knows
  std::int64_t expires_s = 0;    // Unix time, of the certificate that expires first
};

/// Of the chain that `context` serves.
certificate_report check_certificate(SSL_CTX* context, const certificate_use& use);

/// Why clients that accept `current` might refuse `next`. Empty if `next` is no worse.
std::string why_worse(const certificate_report& next, const certificate_report& current);

}  // namespace touchline::io
