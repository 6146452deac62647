#include "io/tls_kdf.h"

#include <gtest/gtest.h>
#include <openssl/kdf.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>

#include <map>

#include "cluster/config/certificates.h"
#include "io/tls.h"
#include "support/scratch_folder.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::io {
namespace {

/// Calls our provider as libssl does. Values are in hexadecimal.
std::string derive(int mode, std::string label, std::map<std::string, std::string> values,
                   std::size_t bytes = 32) {
  const tls_context loads_the_provider(new_context_with_own_kdf());
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> ours(
      EVP_KDF_fetch(nullptr, "TLS13-KDF", "provider=touchline"), EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(ours.get()),
                                                                          EVP_KDF_CTX_free);
  for (auto& [name, value] : values) {
    value = util::from_hex(value).value();
  }
  values.insert({{"digest", "SHA256"}, {"prefix", "tls13 "}, {"label", std::move(label)}});
  std::vector parameters{OSSL_PARAM_construct_int("mode", &mode)};
  for (auto& [name, value] : values) {
    parameters.push_back(OSSL_PARAM_construct_octet_string(name.c_str(), value.data(), value.size()));
  }
  parameters.push_back(OSSL_PARAM_construct_end());
  std::string result(bytes, '\0');
  return EVP_KDF_derive(context.get(), reinterpret_cast<unsigned char*>(result.data()), bytes,
                        parameters.data()) == 1
             ? util::to_hex(result)
             : "refused";
}

TEST(TlsKdf, GivesTheValuesOfRfc8448sSimpleHandshake) {
  constexpr int extract = EVP_KDF_HKDF_MODE_EXTRACT_ONLY;
  constexpr int expand = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::string early = derive(extract, "derived", {});
  EXPECT_EQ(early, "33ad0a1c607ec03b09e6cd9893680ce210adf300aa1f2660e1b22e10f170f92a");
  const std::string handshake =
      derive(extract, "derived",
             {{"salt", early}, {"key", "8bd4054fb55b9d63fdfbacf9f04b9f0d35e6d63f537563efd46272900f89492d"}});
  EXPECT_EQ(handshake, "1dc826e93606aa6fdc0aadc12f741b01046aa6b99f691ed221a9f0ca043fbeac");
  EXPECT_EQ(derive(extract, "derived", {{"salt", handshake}}),
            "18df06843d13a08bf2a449844c5f8a478001bc4d4c627984d5a41da8d0402919");
  const std::string traffic = derive(
      expand, "s hs traffic",
      {{"key", handshake}, {"data", "860c06edc07858ee8e78f0e7428c58edd6b43f2ca3e6e95f02ed063cf0e1cad8"}});
  EXPECT_EQ(traffic, "b67b7d690cc16c4e75e54213cb2d37b4e9c912bcded9105d42befd59d391ad38");
  EXPECT_EQ(derive(expand, "key", {{"key", traffic}}, 16), "3fce516009c21727d0f2e4e86ee403bc");
  EXPECT_EQ(derive(expand, "iv", {{"key", traffic}}, 12), "5d313eb2671276ee13000b30");
  EXPECT_EQ(derive(expand, "key", {{"key", traffic}}, 33), "refused");
}

TEST(TlsKdf, IsNotGivenToOtherUsersOfOpenssl) {
  const tls_context loads_the_provider(new_context_with_own_kdf());
  EVP_KDF* found = EVP_KDF_fetch(nullptr, "TLS13-KDF", nullptr);
  EXPECT_STRNE(OSSL_PROVIDER_get0_name(EVP_KDF_get0_provider(found)), "touchline");
  EVP_KDF_free(found);
}

/// The client is OpenSSL's alone, so a handshake ends only if every derived value agrees with OpenSSL's.
TEST(TlsKdf, AgreesWithOpensslInFullAndResumedHandshakesOfEachSuite) {
  const testing::scratch_folder folder;
  const cluster::certified_key issued = cluster::issue_certificate(cluster::make_authority(), {"edge"});
  util::write_file(folder.path() / "certificate", issued.certificate);
  util::write_file(folder.path() / "key", issued.key);
  const tls_server serving(folder.path() / "certificate", folder.path() / "key", nullptr);
  for (const char* suite :
       {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"}) {
    const tls_context calling(SSL_CTX_new_ex(nullptr, "provider=default", TLS_client_method()));
    SSL_CTX_set_ciphersuites(calling.get(), suite);
    SSL_CTX_set_keylog_callback(calling.get(), [](const SSL* session, const char* line) {
      static_cast<std::string*>(SSL_get_app_data(session))->append(line).append("\n");
    });
    tls_session earlier;
    for (const int resumed : {0, 1}) {
      std::string key_log;
      tls_session client(SSL_new(calling.get()));
      SSL_set_app_data(client.get(), &key_log);
      SSL_set_session(client.get(), earlier ? SSL_get_session(earlier.get()) : nullptr);
      const tls_session server = serving.accept();
      SSL_set_num_tickets(server.get(), 1);
      BIO* near = nullptr;
      BIO* far = nullptr;
      BIO_new_bio_pair(&near, 0, &far, 0);
      SSL_set_bio(client.get(), near, near);
      SSL_set_bio(server.get(), far, far);
      std::map<std::string, std::string> seen;
      for (int flight = 0; flight < 3; ++flight) {
        SSL_connect(client.get());
        do_handshake(server.get(), [&](auto label, auto value) { seen[std::string(label)] = value; });
      }
      char byte = 0;
      ASSERT_EQ(SSL_write(server.get(), "!", 1), 1) << suite;
      ASSERT_EQ(SSL_read(client.get(), &byte, 1), 1) << suite;
      EXPECT_EQ(SSL_session_reused(client.get()), resumed) << suite;
      for (const char* label : {"c ap traffic", "s ap traffic"}) {
        EXPECT_NE(key_log.find(" " + util::to_hex(seen.at(label)) + "\n"), std::string::npos) << suite;
      }
      earlier = std::move(client);
    }
  }
}

}  // namespace
}  // namespace touchline::io
