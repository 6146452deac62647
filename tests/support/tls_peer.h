// The other end of a TLS 1.3 connection, made of OpenSSL alone, to hold our record layer against.
#pragma once

#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <array>
#include <stdexcept>
#include <string>

#include "io/tls.h"
#include "util/bytes.h"

namespace touchline::harness {

inline const unsigned char* octets(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

/// Seals any inner plaintext, valid or not. It shares no code with the product.
class reference_sealer {
 public:
  explicit reference_sealer(std::string secret) : secret_(std::move(secret)) {}

  void update_key() {
    secret_ = expand("traffic upd", secret_.size());
    sequence_ = 0;
  }

  std::string record(char type, std::string_view content, std::size_t padding = 0) {
    const std::string inner = std::string(content) + type + std::string(padding, '\0');
    const std::size_t length = inner.size() + 16;
    std::string sealed{23, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
    sealed.resize(5 + length);
    std::string nonce = expand("iv", 12);
    for (std::uint64_t rest = sequence_++, at = 11; rest > 0; rest >>= 8, --at) {
      nonce[at] = static_cast<char>(nonce[at] ^ rest);
    }
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                                 EVP_CIPHER_CTX_free);
    auto* out = reinterpret_cast<unsigned char*>(sealed.data());
    int written = 0;
    EVP_EncryptInit(cipher.get(), is_aes_256() ? EVP_aes_256_gcm() : EVP_aes_128_gcm(),
                    octets(expand("key", is_aes_256() ? 32 : 16)), octets(nonce));
    EVP_EncryptUpdate(cipher.get(), nullptr, &written, out, 5);
    EVP_EncryptUpdate(cipher.get(), out + 5, &written, octets(inner), static_cast<int>(inner.size()));
    EVP_EncryptFinal_ex(cipher.get(), out + 5 + inner.size(), &written);
    EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, 16, out + 5 + inner.size());
    return sealed;
  }

 private:
  [[nodiscard]] bool is_aes_256() const { return secret_.size() == 48; }

  [[nodiscard]] std::string expand(const std::string& label, std::size_t size) const {
    const std::string info = std::string{0, static_cast<char>(size), static_cast<char>(6 + label.size())} +
                             "tls13 " + label + std::string{0, 1};
    std::array<unsigned char, EVP_MAX_MD_SIZE> block{};
    HMAC(is_aes_256() ? EVP_sha384() : EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()),
         octets(info), info.size(), block.data(), nullptr);
    return {block.begin(), block.begin() + size};
  }

  std::string secret_;
  std::uint64_t sequence_ = 0;
};

/// An OpenSSL server that has just finished a handshake, and that connection's secrets.
class openssl_peer {
 public:
  struct reading {
    std::string data;
    int error = SSL_ERROR_WANT_READ;  // why it stopped
  };

  explicit openssl_peer(bool aes_256) {
    const io::tls_context context(SSL_CTX_new(TLS_method()));
    SSL_CTX_set_ciphersuites(context.get(), aes_256 ? "TLS_AES_256_GCM_SHA384" : "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context.get(), 0);
    SSL_CTX_set_app_data(context.get(), this);
    SSL_CTX_set_keylog_callback(context.get(), note_secret);
    SSL_CTX_set_psk_use_session_callback(
        context.get(),
        [](SSL* session, const EVP_MD*, const unsigned char** id, std::size_t* size, SSL_SESSION** key) {
          *id = octets("k");
          *size = 1;
          return shared_key(session, *id, *size, key);
        });
    SSL_CTX_set_psk_find_session_callback(context.get(), shared_key);
    const io::tls_session client(SSL_new(context.get()));
    server_.reset(SSL_new(context.get()));
    BIO* upward = BIO_new(BIO_s_mem());
    BIO* downward = BIO_new(BIO_s_mem());
    BIO_up_ref(upward);
    BIO_up_ref(downward);
    SSL_set_bio(client.get(), downward, upward);
    SSL_set_bio(server_.get(), upward, downward);
    SSL_connect(client.get());
    SSL_accept(server_.get());
    if (SSL_connect(client.get()) != 1 || SSL_accept(server_.get()) != 1) {
      throw std::runtime_error("the handshake failed");
    }
  }
  openssl_peer(const openssl_peer&) = delete;
  openssl_peer& operator=(const openssl_peer&) = delete;
  ~openssl_peer() = default;

  reading read(std::string_view records) {
    BIO_write(SSL_get_rbio(server_.get()), records.data(), static_cast<int>(records.size()));
    reading result;
    std::array<char, 16384> buffer{};
    int got = 0;
    ERR_clear_error();
    while ((got = SSL_read(server_.get(), buffer.data(), buffer.size())) > 0) {
      result.data.append(buffer.data(), got);
    }
    result.error = SSL_get_error(server_.get(), got);
    return result;
  }

  /// Returns all that the server has written since the last call.
  std::string write(std::string_view data) {
    SSL_write(server_.get(), data.data(), static_cast<int>(data.size()));
    BIO* output = SSL_get_wbio(server_.get());
    std::string records(BIO_ctrl_pending(output), '\0');
    BIO_read(output, records.data(), static_cast<int>(records.size()));
    return records;
  }

  [[nodiscard]] SSL* session() const { return server_.get(); }

  std::string client_secret;
  std::string server_secret;

 private:
  static void note_secret(const SSL* session, const char* text) {
    auto& self = *static_cast<openssl_peer*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
    const std::string_view line = text;
    if (line.substr(6).starts_with("_TRAFFIC_SECRET_0")) {
      (line.starts_with("CLIENT") ? self.client_secret : self.server_secret) =
          *util::from_hex(line.substr(line.rfind(' ') + 1));
    }
  }

  static int shared_key(SSL* session, const unsigned char* /*id*/, std::size_t /*size*/, SSL_SESSION** key) {
    *key = SSL_SESSION_new();
    SSL_SESSION_set1_master_key(*key, octets("a key that both ends have"), 25);
    SSL_SESSION_set_cipher(*key, sk_SSL_CIPHER_value(SSL_get_ciphers(session), 0));
    return SSL_SESSION_set_protocol_version(*key, TLS1_3_VERSION);
  }

  io::tls_session server_;
};

}  // namespace touchline::harness
