#include "io/tls_handover.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <cstring>
#include <new>

#include "io/tls_kdf.h"

namespace touchline::io {
namespace {

struct traffic_secret {
  traffic_secret() = default;
  traffic_secret(const traffic_secret&) = delete;
  traffic_secret& operator=(const traffic_secret&) = delete;
  ~traffic_secret() { explicit_bzero(bytes.data(), bytes.size()); }

  [[nodiscard]] std::string_view view() const { return {bytes.data(), size}; }

  std::array<char, EVP_MAX_MD_SIZE> bytes{};
  std::size_t size = 0;
};

/// The session owns them.
struct traffic_secrets {
  traffic_secret client;
  traffic_secret server;
};

int secrets_index() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr,
                                                [](void*, void* secrets, CRYPTO_EX_DATA*, int, long, void*) {
                                                  delete static_cast<traffic_secrets*>(secrets);
                                                });
  return index;
}

traffic_secrets* secrets_of(const SSL* session) {
  return static_cast<traffic_secrets*>(SSL_get_ex_data(session, secrets_index()));
}

void note_secret(SSL* session, std::string_view label, std::string_view value) {
  const bool is_clients = label == "c ap traffic";
  if (!is_clients && label != "s ap traffic") {
    return;
  }
  if (secrets_of(session) == nullptr) {
    SSL_set_ex_data(session, secrets_index(), new traffic_secrets);
  }
  if (traffic_secrets* secrets = secrets_of(session)) {
    traffic_secret& secret = is_clients ? secrets->client : secrets->server;
    secret.size = value.copy(secret.bytes.data(), secret.bytes.size());
  }
}

bool has_plain_aes_gcm_records(const SSL* session) {
  const std::uint32_t cipher = SSL_CIPHER_get_id(SSL_get_current_cipher(session));
  return (cipher == TLS1_3_CK_AES_128_GCM_SHA256 || cipher == TLS1_3_CK_AES_256_GCM_SHA384) &&
         SSL_SESSION_get_max_fragment_length(SSL_get_session(session)) == TLSEXT_max_fragment_length_DISABLED;
}

BIO* checked(BIO* made) {
  if (made == nullptr) {
    throw std::bad_alloc();
  }
  return made;
}

}  // namespace

int advance_handshake(SSL* session) {
  return do_handshake(session, [session](auto label, auto value) { note_secret(session, label, value); });
}

std::unique_ptr<record_layer> take_over_records(SSL* session) {
  const traffic_secrets* secrets = secrets_of(session);
  if (secrets == nullptr || !aes_gcm::available() || !has_plain_aes_gcm_records(session) ||
      SSL_has_pending(session) == 1) {
    return nullptr;
  }
  BIO* nowhere = checked(BIO_new(BIO_s_null()));
  SSL_set_bio(session, nowhere, nowhere);
  const bool is_client = SSL_is_server(session) == 0;
  const traffic_secret& ours = is_client ? secrets->client : secrets->server;
  const traffic_secret& theirs = is_client ? secrets->server : secrets->client;
  // NOLINTNEXTLINE(modernize-make-unique): neither member can be moved
  return std::unique_ptr<record_layer>(
      new record_layer{record_writer(ours.view()), record_reader(theirs.view(), is_client)});
}

// OpenSSL seals the message too, with a nonce that we also use, but that record goes nowhere.
std::string make_session_ticket(SSL* session) {
  std::string message;
  SSL_set_msg_callback_arg(session, &message);
  SSL_set_msg_callback(session,
                       [](int, int, int type, const void* bytes, std::size_t size, SSL*, void* into) {
                         if (type == SSL3_RT_HANDSHAKE) {
                           static_cast<std::string*>(into)->assign(static_cast<const char*>(bytes), size);
                         }
                       });
  const bool made = SSL_new_session_ticket(session) == 1 && SSL_do_handshake(session) == 1;
  SSL_set_msg_callback(session, nullptr);
  ERR_clear_error();
  return made ? message : "";
}

// OpenSSL still expects the server's first record, so it is given the message as that.
bool read_session_ticket(SSL* session, std::string_view message) {
  const std::string records = record_writer(secrets_of(session)->server.view()).seal_handshake(message);
  BIO* input = checked(BIO_new(BIO_s_mem()));
  BIO_write(input, records.data(), static_cast<int>(records.size()));
  SSL_set0_rbio(session, input);
  ERR_clear_error();
  char none = 0;
  const bool accepted = SSL_get_error(session, SSL_read(session, &none, 1)) == SSL_ERROR_WANT_READ;
  ERR_clear_error();
  return accepted;
}

}  // namespace touchline::io
