#include "io/tls_resumption.h"

#include <openssl/core_names.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <ctime>

#include "util/bytes.h"

namespace touchline::io {
namespace {

constexpr std::int64_t rotation_period_s = 3600;
/// A viewer keeps one connection, and so one ticket, for a whole match.
constexpr std::int64_t periods_accepted = 6;
constexpr std::size_t key_bytes = 32;
constexpr std::size_t max_saved_sessions = 4;

/// The 16 bytes in front of a ticket that say which key sealed it.
struct key_name {
  std::array<char, 8> secret_id{};
  boost::endian::big_int64_t period = 0;
};

using kept_ticket_keys = std::shared_ptr<const session_ticket_keys>;

int ticket_keys_index() {
  static const int index = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr,
                                                    [](void*, void* keys, CRYPTO_EX_DATA*, int, long, void*) {
                                                      delete static_cast<kept_ticket_keys*>(keys);
                                                    });
  return index;
}

/// The contract is that of SSL_CTX_set_tlsext_ticket_key_evp_cb: 1 for success, 0 for no such key.
int choose_ticket_key(SSL* connection, unsigned char* name_bytes, unsigned char* iv, EVP_CIPHER_CTX* cipher,
                      EVP_MAC_CTX* mac, int sealing) {
  const std::int64_t current_period = std::time(nullptr) / rotation_period_s;
  key_name name{.period = current_period};
  if (sealing != 1) {
    std::memcpy(&name, name_bytes, sizeof name);
  }
  const kept_ticket_keys& known =
      *static_cast<kept_ticket_keys*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(connection), ticket_keys_index()));
  const auto secret = known->find(sealing == 1 ? std::nullopt : std::optional(name.secret_id));
  if (!secret || name.period > current_period + 1 || name.period < current_period - periods_accepted) {
    return 0;
  }
  if (sealing == 1) {
    name.secret_id = secret->id;
    std::memcpy(name_bytes, &name, sizeof name);
    if (RAND_bytes(iv, EVP_MAX_IV_LENGTH) != 1) {
      return 0;
    }
  }
  std::array<unsigned char, 2 * key_bytes> keys{};  // for the cipher, then for the MAC
  std::string digest = "SHA256";
  const std::array mac_parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                                  OSSL_PARAM_construct_end()};
  const bool ready = HMAC(EVP_sha512(), secret->value.data(), static_cast<int>(secret->value.size()),
                          name_bytes, sizeof name, keys.data(), nullptr) != nullptr &&
                     EVP_CipherInit_ex(cipher, EVP_aes_256_cbc(), nullptr, keys.data(), iv, sealing) == 1 &&
                     EVP_MAC_init(mac, &keys[key_bytes], key_bytes, mac_parameters.data()) == 1;
  return ready ? 1 : 0;
}

bool names_host(X509* certificate, const std::string& host) {
  return X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
         X509_check_host(certificate, host.data(), host.size(), 0, nullptr) == 1;
}

}  // namespace

session_ticket_keys::session_ticket_keys(ticket_secrets secrets) : source_(std::move(secrets)) {
  if (!source_) {
    source_ = [own = util::random_bytes(key_bytes)] { return std::vector{own}; };
  }
  refresh();
}

void session_ticket_keys::refresh() {
  std::vector<secret> now;
  for (const std::string& each : source_()) {
    secret& added = now.emplace_back(secret{.value = util::hmac_sha256(each, "TLS tickets")});
    util::sha256(added.value).copy(added.id.data(), added.id.size());
  }
  const std::scoped_lock lock(mutex_);
  secrets_ = std::move(now);
}

std::optional<session_ticket_keys::secret> session_ticket_keys::find(
    const std::optional<std::array<char, 8>>& id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = id ? std::ranges::find(secrets_, *id, &secret::id) : secrets_.begin();
  return found == secrets_.end() ? std::nullopt : std::optional(*found);
}

void session_ticket_keys::install(SSL_CTX* context) {
  SSL_CTX_set_ex_data(context, ticket_keys_index(), new kept_ticket_keys(shared_from_this()));
  SSL_CTX_set_timeout(context, periods_accepted * rotation_period_s);
  SSL_CTX_set_tlsext_ticket_key_evp_cb(context, choose_ticket_key);
}

void tls_session_cache::install(SSL_CTX* context) {
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_CLIENT | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_sess_set_new_cb(context, [](SSL* connection, SSL_SESSION* session) {
    static_cast<tls_session_cache*>(SSL_get_app_data(connection))->save(session);
    return 0;  // no reference was kept
  });
}

// Sessions are copied on the way in and on the way out, because OpenSSL spoils the one that a connection
// holds when that connection breaks, which is just when it is needed.
void tls_session_cache::save(const SSL_SESSION* session) {
  saved_session copy(SSL_SESSION_dup(session), SSL_SESSION_free);
  const X509* certificate = copy ? SSL_SESSION_get0_peer(copy.get()) : nullptr;
  if (certificate == nullptr) {
    return;
  }
  std::erase_if(sessions_, [&](const saved_session& older) {
    return X509_cmp(SSL_SESSION_get0_peer(older.get()), certificate) == 0;
  });
  if (sessions_.size() == max_saved_sessions) {
    sessions_.pop_back();
  }
  sessions_.insert(sessions_.begin(), std::move(copy));
}

void tls_session_cache::attach(SSL* connection, const std::string& host) {
  SSL_set_app_data(connection, this);
  for (const saved_session& session : sessions_) {
    if (names_host(SSL_SESSION_get0_peer(session.get()), host)) {
      const saved_session copy(SSL_SESSION_dup(session.get()), SSL_SESSION_free);
      SSL_set_session(connection, copy.get());
      return;
    }
  }
}

}  // namespace touchline::io
