// OpenSSL contexts for the three kinds of TLS in use: serving HTTPS, calling it, and links between nodes.
// Constructors throw, naming the file and the cause.
#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <string>

#include "io/certificate_check.h"
#include "io/tls_resumption.h"

namespace touchline::io {

struct openssl_free {
  void operator()(SSL* session) const;
  void operator()(SSL_CTX* context) const;
};
using tls_session = std::unique_ptr<SSL, openssl_free>;
using tls_context = std::unique_ptr<SSL_CTX, openssl_free>;

class tls_server {
 public:
  /// Servers that share one of `secrets` resume each other's sessions. Without one, only this server does.
  tls_server(std::string certificate_file, std::string key_file, ticket_secrets secrets,
             certificate_use use = {});
  tls_server(const tls_server&) = delete;
  tls_server& operator=(const tls_server&) = delete;
  ~tls_server() = default;

  [[nodiscard]] tls_session accept() const;
  /// Sessions that are open keep their certificate. So do new ones, while the new files do not load or
  /// clients would find a new fault in them.
  void reload_if_changed();

 private:
  /// Of the files' contents, since their times can stay the same through a change. Empty if one is missing.
  [[nodiscard]] std::string fingerprint() const;
  [[nodiscard]] tls_context load();
  void adopt(tls_context context, certificate_report report);

  std::string certificate_file_;
  std::string key_file_;
  std::shared_ptr<session_ticket_keys> ticket_keys_;
  certificate_use use_;
  std::string loaded_;   // the fingerprint of the files in use
  std::string refusal_;  // that of the files last refused, and why
  tls_context context_;
  certificate_report report_;
};

class tls_client {
 public:
  tls_client(const std::string& ca_file, const std::string& certificate_file, const std::string& key_file);

  /// As well as those of `ca_file`.
  void trust_system_authorities();

  /// The server's certificate must name `host`. The cache must outlive the session.
  [[nodiscard]] tls_session connect(const std::string& host, tls_session_cache& cache) const;

 private:
  tls_context context_;
};

/// TLS 1.3 with a pre-shared key and ECDHE. Each side proves that it has the key; no certificate is accepted.
class tls_cluster {
 public:
  /// The key for the identity that a client offers, or empty to refuse it. If it gives several in one
  /// handshake, the last is the one that the client proves.
  using key_lookup = std::function<std::string(std::string_view identity)>;

  tls_cluster();

  [[nodiscard]] tls_session accept(key_lookup lookup) const;
  [[nodiscard]] tls_session connect(std::string identity, std::string key) const;

 private:
  tls_context context_;
};

}  // namespace touchline::io
