#include "io/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <new>
#include <stdexcept>
#include <system_error>

#include "io/alpn.h"
#include "io/socket.h"
#include "io/tls_kdf.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::io {
namespace {

constexpr std::size_t cluster_read_ahead_bytes = std::size_t{96} << 10;

void require(bool succeeded, const std::string& what) {
  if (!succeeded) {
    std::array<char, 256> cause{};
    ERR_error_string_n(ERR_get_error(), cause.data(), cause.size());
    ERR_clear_error();
    throw std::runtime_error("cannot " + what + ": " + cause.data());
  }
}

tls_context make_context(int oldest_version) {
  tls_context context(new_context_with_own_kdf());
  require(context != nullptr, "set up TLS");
  SSL_CTX_set_min_proto_version(context.get(), oldest_version);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  // Browsers' order. OpenSSL's own starts with AES-256 and SHA-384, which are slower.
  require(
      SSL_CTX_set_ciphersuites(
          context.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256") == 1,
      "choose TLS ciphers");
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  return context;
}

void use_identity(SSL_CTX* context, const std::string& certificate_file, const std::string& key_file) {
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });  // never prompt
  require(SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()) == 1,
          "read a PEM certificate from " + certificate_file);
  require(SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM) == 1 &&
              SSL_CTX_check_private_key(context) == 1,
          "read that certificate's unencrypted PEM key from " + key_file);
}

tls_session make_session(const tls_context& context, void (*set_role)(SSL*)) {
  tls_session session(SSL_new(context.get()));
  if (!session) {
    throw std::bad_alloc();
  }
  set_role(session.get());
  return session;
}

/// What one session's handshake needs. The session owns it.
struct psk_source {
  std::string identity;  // a client's
  tls_cluster::key_lookup lookup;
};

int psk_source_index() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr,
                                                [](void*, void* source, CRYPTO_EX_DATA*, int, long, void*) {
                                                  delete static_cast<psk_source*>(source);
                                                });
  return index;
}

tls_session with_psk(tls_session session, psk_source source) {
  SSL_set_ex_data(session.get(), psk_source_index(), new psk_source(std::move(source)));
  return session;
}

const psk_source& psk_source_of(SSL* session) {
  return *static_cast<const psk_source*>(SSL_get_ex_data(session, psk_source_index()));
}

unsigned find_key(SSL* session, const char* identity, unsigned char* into, unsigned room) {
  const std::string key = psk_source_of(session).lookup(identity);
  if (key.size() > room) {
    return 0;
  }
  std::ranges::copy(key, into);
  return static_cast<unsigned>(key.size());
}

unsigned offer_key(SSL* session, const char* /*hint*/, char* identity, unsigned identity_room,
                   unsigned char* key, unsigned key_room) {
  identity[psk_source_of(session).identity.copy(identity, identity_room - 1)] = '\0';
  return find_key(session, identity, key, key_room);
}

prometheus::Counter& reloads(const std::string& result) {
  return util::counter("touchline_certificate_reloads_total", "Times that the certificate's files changed.",
                       {{"result", result}});
}

prometheus::Gauge& refused_gauge() {
  return util::gauge("touchline_certificate_refused",
                     "1 while the certificate's files are not those in use.");
}

}  // namespace

void openssl_free::operator()(SSL* session) const {
  SSL_free(session);
}

void openssl_free::operator()(SSL_CTX* context) const {
  SSL_CTX_free(context);
}

tls_server::tls_server(std::string certificate_file, std::string key_file, ticket_secrets secrets,
                       certificate_use use)
    : certificate_file_(std::move(certificate_file)),
      key_file_(std::move(key_file)),
      ticket_keys_(std::make_shared<session_ticket_keys>(std::move(secrets))),
      use_(std::move(use)),
      loaded_(fingerprint()) {
  reloads("loaded");
  reloads("refused");
  refused_gauge().Set(0);
  tls_context first = load();
  certificate_report report = check_certificate(first.get(), use_);
  adopt(std::move(first), std::move(report));
}

void tls_server::adopt(tls_context context, certificate_report report) {
  context_ = std::move(context);
  report_ = std::move(report);
  util::gauge("touchline_certificate_expiry_timestamp_seconds", "When the certificate chain in use expires.")
      .Set(static_cast<double>(report_.expires_s));
  util::gauge("touchline_certificate_faults", "Reasons for a client to refuse the certificate in use.")
      .Set(static_cast<double>(report_.faults.size()));
  for (const std::string& fault : report_.faults) {
    log::error("clients may refuse the certificate", {{"file", certificate_file_}, {"cause", fault}});
  }
}

std::string tls_server::fingerprint() const {
  try {
    return util::sha256(util::read_file(certificate_file_) + util::read_file(key_file_));
  } catch (const std::system_error&) {
    return {};
  }
}

tls_context tls_server::load() {
  tls_context context = make_context(TLS1_2_VERSION);
  require(SSL_CTX_set_cipher_list(context.get(), "ECDHE+AESGCM:ECDHE+CHACHA20") == 1, "choose TLS ciphers");
  // No ticket follows the handshake. A client that only uploads, as ffmpeg does, would close with it unread,
  // and its kernel would then reset the connection and discard the end of the upload.
  SSL_CTX_set_num_tickets(context.get(), 0);
  ticket_keys_->install(context.get());
  answer_alpn(context.get());
  // The file has the whole chain. Without this, each handshake searches an empty store for more of it.
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  use_identity(context.get(), certificate_file_, key_file_);
  return context;
}

tls_session tls_server::accept() const {
  return make_session(context_, SSL_set_accept_state);
}

// Refused files are tried each time, since the time of day or the trusted authorities can mend them.
void tls_server::reload_if_changed() {
  ticket_keys_->refresh();
  const std::string now = fingerprint();
  try {
    if (now != loaded_) {
      tls_context next = load();
      certificate_report report = check_certificate(next.get(), use_);
      if (const std::string fault = why_worse(report, report_); !fault.empty()) {
        throw std::runtime_error(certificate_file_ + ": " + fault);
      }
      adopt(std::move(next), std::move(report));
      loaded_ = now;
      reloads("loaded").Increment();
      log::info("certificate reloaded", {{"file", certificate_file_}});
    }
    if (!std::exchange(refusal_, {}).empty()) {
      refused_gauge().Set(0);
    }
  } catch (const std::runtime_error& failure) {
    if (const std::string refusal = now + failure.what(); std::exchange(refusal_, refusal) != refusal) {
      refused_gauge().Set(1);
      reloads("refused").Increment();
      log::warn("keeping the old certificate", {{"cause", failure.what()}});
    }
  }
}

tls_client::tls_client(const std::string& ca_file, const std::string& certificate_file,
                       const std::string& key_file)
    : context_(make_context(TLS1_2_VERSION)) {
  SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER, nullptr);
  // The first is offered. P-384, which some hosts prefer, costs the server 15 times as much.
  require(SSL_CTX_set1_groups_list(context_.get(), "X25519:P-256:P-384:P-521") == 1, "choose a key exchange");
  tls_session_cache::install(context_.get());
  if (ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context_.get());
  } else {
    require(SSL_CTX_load_verify_file(context_.get(), ca_file.c_str()) == 1,
            "read PEM certificates from " + ca_file);
  }
  if (!certificate_file.empty()) {
    use_identity(context_.get(), certificate_file, key_file);
  }
}

void tls_client::trust_system_authorities() {
  SSL_CTX_set_default_verify_dir(context_.get());
}

tls_session tls_client::connect(const std::string& host, tls_session_cache& cache) const {
  tls_session session = make_session(context_, SSL_set_connect_state);
  SSL_set1_host(session.get(), host.c_str());
  if (!numeric_address({host, "0"})) {
    SSL_set_tlsext_host_name(session.get(), host.c_str());
  }
  cache.attach(session.get(), host);
  return session;
}

tls_cluster::tls_cluster() : context_(make_context(TLS1_3_VERSION)) {
  SSL_CTX* context = context_.get();
  require(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1, "choose a TLS cipher");
  // Part of the wire format, like the cipher. A host that prefers P-384 makes each link cost 15 times as
  // much.
  require(SSL_CTX_set1_groups_list(context, "X25519") == 1, "choose a key exchange");
  SSL_CTX_set_psk_client_callback(context, offer_key);
  SSL_CTX_set_psk_server_callback(context, find_key);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_default_read_buffer_len(context, cluster_read_ahead_bytes);
}

tls_session tls_cluster::accept(key_lookup lookup) const {
  return with_psk(make_session(context_, SSL_set_accept_state), {.lookup = std::move(lookup)});
}

tls_session tls_cluster::connect(std::string identity, std::string key) const {
  tls_session session =
      with_psk(make_session(context_, SSL_set_connect_state),
               {std::move(identity), [key = std::move(key)](std::string_view) { return key; }});
  // With no authority trusted, this refuses a peer that offers a certificate in place of the key.
  SSL_set_verify(session.get(), SSL_VERIFY_PEER, nullptr);
  return session;
}

}  // namespace touchline::io
