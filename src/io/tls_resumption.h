// TLS session resumption across a cluster, which saves a certificate check and a signature at each failover.
#pragma once

#include <openssl/types.h>

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

struct ssl_session_st;

namespace touchline::io {

/// The secrets as they are now. The first seals tickets, and a ticket under any of them resumes.
using ticket_secrets = std::function<std::vector<std::string>()>;

/// The keys that seal a server's session tickets. They are derived from a secret and the hour, so servers
/// that share the secret agree on them, and rotate them, without talking. A wrong clock costs a full
/// handshake.
class session_ticket_keys : public std::enable_shared_from_this<session_ticket_keys> {
 public:
  /// Without `secrets`, it draws a random one.
  explicit session_ticket_keys(ticket_secrets secrets);

  /// The context keeps this object alive, since its sessions may move to another thread and outlive their
  /// server.
  void install(SSL_CTX* context);
  /// Asks for the secrets again.
  void refresh();

  /// A ticket names its secret by an id, which gives nothing away.
  struct secret {
    std::array<char, 8> id{};
    std::string value;
  };
  /// With no `id`, the one to seal with. Nothing if there is none such.
  [[nodiscard]] std::optional<secret> find(const std::optional<std::array<char, 8>>& id) const;

 private:
  ticket_secrets source_;
  mutable std::mutex mutex_;
  std::vector<secret> secrets_;
};

/// One client's newest session with each of a few certificates. A session is offered to any host that its
/// certificate names, and to no other, since a server that resumes shows none (RFC 8446, 4.6.1).
class tls_session_cache {
 public:
  /// Makes a client context put its sessions in the cache that each connection is attached to.
  static void install(SSL_CTX* context);
  /// Call before the handshake.
  void attach(SSL* connection, const std::string& host);

 private:
  using saved_session = std::unique_ptr<ssl_session_st, void (*)(ssl_session_st*)>;

  void save(const ssl_session_st* session);

  std::vector<saved_session> sessions_;  // newest first
};

}  // namespace touchline::io
