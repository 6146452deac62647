// Private certificate authorities: one for etcd's mutual TLS, and one for HTTPS.
#pragma once

#include <string>
#include <vector>

namespace touchline::cluster {

/// Both PEM.
struct certified_key {
  std::string certificate;
  std::string key;
};

certified_key make_authority();

/// Good for `hosts` and loopback, as a server and as a client: etcd's HTTP gateway connects to etcd with the
/// server's own certificate.
certified_key issue_certificate(const certified_key& authority, const std::vector<std::string>& hosts);

/// Whether the first certificate in the PEM text is good for that name or address.
bool names_host(const std::string& certificate, const std::string& host);
/// A DNS name or a wildcard that it is valid for. Empty if it has none.
std::string a_name_in(const std::string& certificate);

}  // namespace touchline::cluster
