// The test server over HTTPS, and a TLS client that reads only when it is told to.
#pragma once

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <filesystem>

#include "http/server_fixture.h"
#include "io/tls.h"

namespace touchline::http {

inline void write_self_signed(const std::string& certificate_file, const std::string& key_file) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("localhost"),
                             -1, -1, 0);
  X509_set_issuer_name(certificate.get(), name);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -60);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  using file = std::unique_ptr<BIO, decltype(&BIO_free)>;
  PEM_write_bio_X509(file(BIO_new_file(certificate_file.c_str(), "w"), BIO_free).get(), certificate.get());
  PEM_write_bio_PrivateKey(file(BIO_new_file(key_file.c_str(), "w"), BIO_free).get(), key.get(), nullptr,
                           nullptr, 0, nullptr, nullptr);
}

struct https_fixture : server_fixture {
  void SetUp() override {
    write_self_signed(certificate_file, key_file);
    start({.max_body_bytes = large->size(), .certificate_file = certificate_file, .key_file = key_file});
    origin = fmt::format("https://localhost:{}", server->port());
  }
  void TearDown() override {
    std::filesystem::remove(certificate_file);
    std::filesystem::remove(key_file);
  }

  std::string certificate_file = ::testing::TempDir() + util::to_hex(util::random_bytes(8)) + ".pem";
  std::string key_file = certificate_file + ".key";
  std::string origin;
};

class tls_client {
 public:
  tls_client(io::loop& events, const std::string& host_and_port)
      : loop_(events), socket_(io::start_connect(io::look_up(io::split_endpoint(host_and_port)).at(0), "")) {
    pollfd connected{.fd = socket_.get(), .events = POLLOUT};
    poll(&connected, 1, 5000);
    SSL_set_fd(session_.get(), socket_.get());
  }

  /// Call it before the handshake.
  void resume(const tls_client& earlier) {
    SSL_set_session(session_.get(), SSL_get_session(earlier.session_.get()));
  }
  /// Likewise. Each protocol's name follows its length.
  void offer(std::string_view protocols) {
    SSL_set_alpn_protos(session_.get(), reinterpret_cast<const unsigned char*>(protocols.data()),
                        protocols.size());
  }
  void keep_to(int version) { SSL_set_max_proto_version(session_.get(), version); }
  void send_hello() { SSL_connect(session_.get()); }
  void finish_handshake() {
    run_until(loop_, [&] { return SSL_connect(session_.get()) == 1; });
  }
  void send(std::string_view bytes) {
    run_until(loop_,
              [&] { return SSL_write(session_.get(), bytes.data(), static_cast<int>(bytes.size())) > 0; });
  }
  /// Does the handshake if need be, and reads the start of the response.
  bool get() {
    finish_handshake();
    send("GET /a HTTP/1.1\r\nHost: a\r\n\r\n");
    return read_some();
  }
  bool read_some() {
    std::array<char, 1024> buffer{};
    return run_until(loop_, [&] { return SSL_read(session_.get(), buffer.data(), buffer.size()) > 0; });
  }
  /// One record, if one has come.
  std::string read_now() {
    std::string bytes(std::size_t{16} << 10, '\0');
    bytes.resize(std::max(SSL_read(session_.get(), bytes.data(), static_cast<int>(bytes.size())), 0));
    return bytes;
  }
  [[nodiscard]] bool resumed() const { return SSL_session_reused(session_.get()) == 1; }
  [[nodiscard]] std::string ticket() const {
    const unsigned char* bytes = nullptr;
    std::size_t size = 0;
    SSL_SESSION_get0_ticket(SSL_get_session(session_.get()), &bytes, &size);
    return {bytes, bytes + size};
  }
  [[nodiscard]] int fd() const { return socket_.get(); }
  void close() { socket_.reset(); }

 private:
  io::loop& loop_;
  io::unique_fd socket_;
  io::tls_context context_{SSL_CTX_new(TLS_client_method())};
  io::tls_session session_{SSL_new(context_.get())};
};

}  // namespace touchline::http
