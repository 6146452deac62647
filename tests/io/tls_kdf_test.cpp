#include "io/tls_kdf.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <map>

#include "cluster/config/certificates.h"
#include "io/tls.h"
#include "support/scratch_folder.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::io {
namespace {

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
