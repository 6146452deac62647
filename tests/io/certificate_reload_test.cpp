// A renewed certificate goes into use only if clients that took the old one will take it.
#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <ctime>

#include "io/tls.h"
#include "support/scratch_folder.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/metrics.h"

namespace touchline::io {
namespace {

struct wanted {
  int extension = NID_subject_alt_name;
  const char* value = "DNS:*.example.com";
  long from_s = -3600;
  long until_s = 3600;
  const char* usage = "serverAuth";
};
constexpr wanted authority{NID_basic_constraints, "CA:TRUE", -9000, 9000};

struct issued {
  /// It signs itself if there is no issuer.
  issued(const wanted& kind, const issued* issuer) {
    const issued& by = issuer != nullptr ? *issuer : *this;
    X509* made = certificate.get();
    const std::string name = util::to_hex(util::random_bytes(8));
    X509_set_version(made, X509_VERSION_3);
    X509_NAME_add_entry_by_txt(X509_get_subject_name(made), "CN", MBSTRING_ASC,
                               reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
    X509_set_issuer_name(made, X509_get_subject_name(by.certificate.get()));
    X509_gmtime_adj(X509_getm_notBefore(made), kind.from_s);
    X509_gmtime_adj(X509_getm_notAfter(made), kind.until_s);
    X509_set_pubkey(made, key.get());
    for (const auto& [nid, value] :
         {std::pair(kind.extension, kind.value), {NID_ext_key_usage, kind.usage}}) {
      X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, nid, value);
      X509_add_ext(made, extension, -1);
      X509_EXTENSION_free(extension);
    }
    X509_sign(made, by.key.get(), EVP_sha256());
  }

  std::shared_ptr<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  std::shared_ptr<X509> certificate{X509_new(), X509_free};
};

double gauge(const std::string& name) {
  return util::gauge("touchline_certificate_" + name, "").Value();
}

/// The parameter says whether the host has the authority's certificate.
class certificate_reload : public ::testing::TestWithParam<bool> {
 protected:
  void write(const std::string& path, const std::vector<issued>& chain) const {
    using file = std::unique_ptr<BIO, decltype(&BIO_free)>;
    const file out(BIO_new_file(path.c_str(), "w"), BIO_free);
    for (const issued& each : chain) {
      PEM_write_bio_X509(out.get(), each.certificate.get());
    }
    PEM_write_bio_PrivateKey(file(BIO_new_file(key_file.c_str(), "w"), BIO_free).get(), chain[0].key.get(),
                             nullptr, nullptr, 0, nullptr, nullptr);
  }
  void start(const std::vector<issued>& chain) {
    if (GetParam()) {
      write(ca_file, {root});
    }
    write(chain_file, chain);
    server.emplace(chain_file, key_file, ticket_secrets{}, certificate_use{"edge.example.com", ca_file});
  }
  bool takes(const std::vector<issued>& chain) {
    write(chain_file, chain);
    server->reload_if_changed();
    const bool served =
        X509_cmp(SSL_get_certificate(server->accept().get()), chain[0].certificate.get()) == 0;
    EXPECT_EQ(gauge("refused"), served ? 0 : 1);
    return served;
  }

  testing::scratch_folder folder;
  std::string chain_file = folder.path() / "chain.pem";
  std::string key_file = folder.path() / "key.pem";
  std::string ca_file = folder.path() / "ca.pem";
  issued root{authority, nullptr};
  issued intermediate{authority, &root};
  std::optional<tls_server> server;
};

TEST_P(certificate_reload, keeps_a_good_certificate_until_another_good_one_comes) {
  start({{{}, &intermediate}, intermediate});
  EXPECT_EQ(gauge("faults"), 0);
  EXPECT_FALSE(takes({{{.until_s = -60}, &intermediate}, intermediate}));
  EXPECT_FALSE(takes({{{.from_s = 600}, &intermediate}, intermediate}));
  EXPECT_FALSE(takes({{{.value = "DNS:edge.example.org"}, &intermediate}, intermediate}));
  EXPECT_FALSE(takes({{{.usage = "clientAuth"}, &intermediate}, intermediate}));
  EXPECT_FALSE(takes({{{}, &intermediate}}));
  const issued lapsed({NID_basic_constraints, "CA:TRUE", -9000, -60}, &root);
  EXPECT_FALSE(takes({{{}, &lapsed}, lapsed}));

  const issued next_intermediate(authority, &root);
  EXPECT_TRUE(takes({{{.until_s = 7200}, &next_intermediate}, next_intermediate}));
  EXPECT_NEAR(gauge("expiry_timestamp_seconds"), static_cast<double>(std::time(nullptr) + 7200), 600);
}

TEST_P(certificate_reload, a_faulty_first_certificate_is_reported_and_can_be_replaced) {
  start({{{.value = "DNS:other.example.org", .until_s = -60}, &intermediate}, intermediate});
  EXPECT_EQ(gauge("faults"), 2);
  EXPECT_TRUE(takes({{{}, &intermediate}, intermediate}));
  EXPECT_EQ(gauge("faults"), 0);
}

TEST_P(certificate_reload, one_of_another_authority_is_taken_once_that_is_trusted) {
  start({{{}, &root}});
  const issued other(authority, nullptr);
  const issued next({}, &other);
  EXPECT_FALSE(takes({next}));
  write(ca_file, {root, other});
  EXPECT_TRUE(takes({next}));
}

INSTANTIATE_TEST_SUITE_P(authority_known, certificate_reload, ::testing::Bool());

}  // namespace
}  // namespace touchline::io
