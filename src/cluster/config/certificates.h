// A private authority with one certificate under it, for etcd's mutual TLS.
#pragma once

#include <string>
#include <vector>

namespace touchline::cluster {

/// All PEM.
struct certificate_files {
  std::string authority;
  std::string certificate;
  std::string key;
};

/// Good for `hosts` and loopback, as a server and as a client: etcd's HTTP gateway connects to etcd with the
/// server's own certificate. The authority's key is thrown away, so nothing else can ever be signed by it.
certificate_files issue_certificate(const std::vector<std::string>& hosts);

}  // namespace touchline::cluster
