#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <filesystem>

#include "http/server_fixture.h"
#include "util/files.h"
#include "util/metrics.h"

namespace touchline::http {
namespace {

using harness::run_until;
using ::testing::HasSubstr;

void write_self_signed(const std::string& certificate_file, const std::string& key_file) {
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

double reloads(const std::string& result) {
  return util::counter("touchline_certificate_reloads_total", "", {{"result", result}}).Value();
}

struct Https : server_fixture {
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

TEST_F(Https, CarriesSmallAndLargeBodiesBothWays) {
  http_connection connection(events, origin, {.tls = make_tls_client(certificate_file)});
  EXPECT_EQ(ask(connection, {.target = "/a"}).body, "</a|>");
  EXPECT_TRUE(ask(connection, {.verb = "PUT", .target = "/v1/large", .body = *large}).body ==
              "head" + *large);
  EXPECT_TRUE(bodies.back() == *large);
  EXPECT_TRUE(ask(connection, {.target = "/v1/copied", .headers = "Connection: close\r\n"}).body == *large);
}

TEST_F(Https, TheClientChecksTheAuthorityAndTheName) {
  http_connection untrusting(events, origin);
  EXPECT_THAT(ask(untrusting, {.target = "/a"}).body, HasSubstr("self-signed"));
  http_connection by_number(events, "https://" + address, {.tls = make_tls_client(certificate_file)});
  EXPECT_THAT(ask(by_number, {.target = "/a"}).body, HasSubstr("mismatch"));
  http_connection plain(events, "http://" + address);
  EXPECT_EQ(ask(plain, {.target = "/a"}).status, 0);
  EXPECT_TRUE(bodies.empty());
}

TEST_F(Https, HangsUpOnWhatIsNotTlsWithoutWaitingForATimeout) {
  start({.request_timeout_ms = 600'000, .certificate_file = certificate_file, .key_file = key_file});
  auto plain = client_that_sent("GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(run_until(events, [&] { return plain.drain(); }, 5000));
}

TEST_F(Https, ANewCertificateServesNewConnectionsAndDropsNoOldOne) {
  http_connection old(events, origin, {.tls = make_tls_client(certificate_file)});
  ASSERT_EQ(ask(old, {.target = "/a"}).status, 200);
  const double before = reloads("loaded");
  write_self_signed(certificate_file, key_file);
  ASSERT_TRUE(run_until(events, [&] { return reloads("loaded") > before; }));
  EXPECT_EQ(ask(old, {.target = "/a"}).status, 200);
  http_connection fresh(events, origin, {.tls = make_tls_client(certificate_file)});
  EXPECT_EQ(ask(fresh, {.target = "/a"}).status, 200);
}

TEST_F(Https, ABrokenCertificateIsRefusedAtStartAndIgnoredLater) {
  const auto trust = make_tls_client(certificate_file);
  const double before = reloads("refused");
  util::write_file(key_file, "not a key");
  ASSERT_TRUE(run_until(events, [&] { return reloads("refused") > before; }));
  http_connection fresh(events, origin, {.tls = trust});
  EXPECT_EQ(ask(fresh, {.target = "/a"}).status, 200);
  const http_server_options broken{
      .listen = "127.0.0.1:0", .certificate_file = certificate_file, .key_file = key_file};
  EXPECT_THAT([&] { http_server(events, broken, {}); },
              ::testing::ThrowsMessage<std::exception>(HasSubstr(key_file)));
}

}  // namespace
}  // namespace touchline::http
