// What follows the handshake, against other implementations, for each kind of record that the server takes.
#include <openssl/err.h>

#include <deque>

#include "ctl/child_process.h"
#include "http/https_fixture.h"
#include "io/aes_gcm.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::http {
namespace {

using harness::run_until;
using ::testing::EndsWith;
using ::testing::HasSubstr;

struct client_kind {
  const char* name;
  const char* cipher_suite;
  int version = TLS1_3_VERSION;
  std::uint8_t fragment_length = TLSEXT_max_fragment_length_DISABLED;
};

void PrintTo(const client_kind& kind, std::ostream* out) {
  *out << kind.name;
}

/// OpenSSL's client, whose records the test carries to the socket.
class relayed_client {
 public:
  relayed_client(io::loop& events, const std::string& address, const client_kind& kind)
      : loop_(events), socket_(io::start_connect(io::look_up(io::split_endpoint(address)).at(0), "")) {
    SSL_set_ciphersuites(session(), kind.cipher_suite);
    SSL_set_max_proto_version(session(), kind.version);
    SSL_set_tlsext_max_fragment_length(session(), kind.fragment_length);
    SSL_set_bio(session(), BIO_new_socket(socket_.get(), BIO_NOCLOSE), BIO_new(BIO_s_mem()));
    SSL_set_msg_callback_arg(session(), this);
    SSL_set_msg_callback(session(), [](int sent, int, int type, const void* bytes, std::size_t, SSL*,
                                       void* self) {
      if (sent == 0 && type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(bytes) == SSL3_MT_KEY_UPDATE) {
        ++static_cast<relayed_client*>(self)->key_updates_received;
      }
    });
    pollfd connected{.fd = socket_.get(), .events = POLLOUT};
    poll(&connected, 1, 5000);
    // In TLS 1.3 this leaves the Finished unsent, to go with the first request.
    run_until(loop_, [&] {
      carry(records(), SIZE_MAX);
      return SSL_connect(session()) == 1;
    });
  }

  [[nodiscard]] SSL* session() const { return session_.get(); }
  void write(std::string_view bytes) const {
    SSL_write(session(), bytes.data(), static_cast<int>(bytes.size()));
  }

  [[nodiscard]] std::string records() const {
    std::string all(BIO_ctrl_pending(SSL_get_wbio(session())), '\0');
    BIO_read(SSL_get_wbio(session()), all.data(), static_cast<int>(all.size()));
    return all;
  }

  /// The server has a turn after each piece.
  void carry(std::string_view bytes, std::size_t piece_bytes) {
    while (!bytes.empty()) {
      const ssize_t sent =
          send(socket_.get(), bytes.data(), std::min(bytes.size(), piece_bytes), MSG_NOSIGNAL);
      ASSERT_TRUE(sent > 0 || errno == EAGAIN);
      bytes.remove_prefix(std::max<ssize_t>(sent, 0));
      harness::run_for(loop_, 1);
    }
  }

  /// Until the connection ends, as `error` then says.
  std::string read_all() {
    std::string all;
    run_until(loop_, [&] {
      std::array<char, 16384> buffer{};
      int got = 0;
      ERR_clear_error();
      while ((got = SSL_read(session(), buffer.data(), buffer.size())) > 0) {
        all.append(buffer.data(), got);
      }
      error = SSL_get_error(session(), got);
      reason = ERR_GET_REASON(ERR_peek_last_error());
      return error != SSL_ERROR_WANT_READ;
    });
    return all;
  }

  int error = 0;
  int reason = 0;
  int key_updates_received = 0;

 private:
  io::loop& loop_;
  io::unique_fd socket_;
  io::tls_context context_{SSL_CTX_new(TLS_client_method())};
  io::tls_session session_{SSL_new(context_.get())};
};

struct HttpsRecords : https_fixture, ::testing::WithParamInterface<client_kind> {};

INSTANTIATE_TEST_SUITE_P(Kinds, HttpsRecords,
                         ::testing::Values(client_kind{"aes128", "TLS_AES_128_GCM_SHA256"},
                                           client_kind{"aes256", "TLS_AES_256_GCM_SHA384"},
                                           client_kind{"chacha", "TLS_CHACHA20_POLY1305_SHA256"},
                                           client_kind{"tls12", "", TLS1_2_VERSION},
                                           client_kind{"short_records", "TLS_AES_128_GCM_SHA256",
                                                       TLS1_3_VERSION, TLSEXT_max_fragment_length_4096}),
                         ::testing::PrintToStringParamName());

TEST_P(HttpsRecords, RequestsMayBeJoinedToTheHandshakeOrCutAnywhere) {
  for (const std::size_t piece_bytes : {1, 5, 63, 100'000}) {
    relayed_client client(events, address, GetParam());
    SSL_set_block_padding(client.session(), 32);
    client.write("GET /a HTTP/1.1\r\nHost: a\r\n\r\nGET /b HT");
    client.write("TP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n");
    client.carry(client.records(), piece_bytes);
    EXPECT_THAT(client.read_all(), ::testing::AllOf(HasSubstr("</a|>"), EndsWith("</b|>"))) << piece_bytes;
    EXPECT_EQ(client.error, SSL_ERROR_ZERO_RETURN);
  }
}

TEST_P(HttpsRecords, LargeBodiesPassBothWaysThroughKeyUpdates) {
  relayed_client client(events, address, GetParam());
  const std::string_view upload = std::string_view(*large).substr(0, 300'000);
  client.write(fmt::format(
      "PUT /v1/large HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", upload.size()));
  for (std::size_t from = 0; from < upload.size(); from += 100'000) {
    SSL_key_update(client.session(), SSL_KEY_UPDATE_REQUESTED);
    client.write(upload.substr(from, 100'000));
  }
  client.carry(client.records(), SIZE_MAX);
  EXPECT_TRUE(client.read_all().ends_with("head" + *large));
  EXPECT_TRUE(bodies.at(0) == upload);
  EXPECT_EQ(client.key_updates_received > 0, GetParam().version == TLS1_3_VERSION);
}

TEST_P(HttpsRecords, AFloodOfKeyUpdatesEndsTheConnection) {
  if (GetParam().version != TLS1_3_VERSION) {
    GTEST_SKIP() << "it has no key updates";
  }
  relayed_client client(events, address, GetParam());
  for (int count = 0; count < 300; ++count) {
    SSL_key_update(client.session(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_do_handshake(client.session());
  }
  client.write("GET /a HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n");
  client.carry(client.records(), SIZE_MAX);
  EXPECT_EQ(client.read_all(), "");
  EXPECT_NE(client.error, SSL_ERROR_WANT_READ);
  EXPECT_TRUE(bodies.empty());
}

TEST_P(HttpsRecords, KeyUpdatesThatAreSpreadOutAreNoFlood) {
  relayed_client client(events, address, GetParam());
  for (std::size_t requests = 1; requests <= 40; ++requests) {
    SSL_key_update(client.session(), SSL_KEY_UPDATE_REQUESTED);
    client.write("GET /a HTTP/1.1\r\nHost: a\r\n\r\n");
    client.carry(client.records(), SIZE_MAX);
    ASSERT_TRUE(run_until(events, [&] { return bodies.size() == requests; }));
  }
}

TEST_P(HttpsRecords, AForgedRecordIsAnsweredByItsAlertAndReachesNoHandler) {
  relayed_client client(events, address, GetParam());
  client.write("GET /a HTTP/1.1\r\nHost: a\r\n\r\n");
  std::string forged = client.records();
  forged[forged.size() - 25] ^= 1;
  client.carry(forged, SIZE_MAX);
  EXPECT_EQ(client.read_all(), "");
  EXPECT_EQ(client.reason, SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
  EXPECT_TRUE(bodies.empty());
}

TEST_P(HttpsRecords, ASharedBufferIsSealedForEachConnection) {
  start({.certificate_file = certificate_file, .key_file = key_file});
  std::deque<relayed_client> clients;
  for (int count = 0; count < 8; ++count) {
    relayed_client& client = clients.emplace_back(events, address, GetParam());
    client.write("GET /v1/hold HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n");
    client.carry(client.records(), SIZE_MAX);
  }
  ASSERT_TRUE(holds(clients.size()));
  const shared_bytes video = share(large->substr(0, 1'100'000));
  for (response_handle& reply : held) {
    reply.respond({.body = "own", .tail = video});
  }
  for (relayed_client& client : clients) {
    EXPECT_TRUE(client.read_all().ends_with("own" + *video));
  }
}

using HttpsEnds = https_fixture;

/// OpenSSL's object holds the first traffic secrets, from which all later ones follow.
TEST_F(HttpsEnds, AKeyUpdateLeavesTheServerNoObjectOfOpenssls) {
  if (!io::aes_gcm::available()) {
    GTEST_SKIP() << "this processor leaves records to OpenSSL";
  }
  static int freed = 0;
  const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr,
                                         [](void*, void*, CRYPTO_EX_DATA*, int, long, void*) { ++freed; });
  relayed_client client(events, address, {"aes128", "TLS_AES_128_GCM_SHA256"});
  const int before = freed;
  SSL_key_update(client.session(), SSL_KEY_UPDATE_NOT_REQUESTED);
  client.write("PUT /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n");
  client.carry(client.records(), SIZE_MAX);
  EXPECT_TRUE(holds(1));
  EXPECT_EQ(freed, before + 1);
  CRYPTO_free_ex_index(CRYPTO_EX_INDEX_SSL, index);
}

TEST_F(HttpsEnds, AResponseOfNoStatedLengthIsWholeOnlyAfterCloseNotify) {
  const auto answer = [&](int version, bool notifies) {
    const io::tls_context context(SSL_CTX_new(TLS_server_method()));
    SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str());
    SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM);
    SSL_CTX_set_max_proto_version(context.get(), version);
    const io::tls_session session(SSL_new(context.get()));
    const io::unique_fd door = io::listen_on("127.0.0.1:0");
    io::unique_fd caller;
    util::timer serving(events);
    serving.every(1, [&] {
      if (io::unique_fd accepted(accept4(door.get(), nullptr, nullptr, SOCK_NONBLOCK)); accepted) {
        caller = std::move(accepted);
        SSL_set_fd(session.get(), caller.get());
        SSL_set_accept_state(session.get());
      }
      if (std::array<char, 1024> head{}; caller && SSL_read(session.get(), head.data(), head.size()) > 0) {
        const std::string_view response = "HTTP/1.0 200 OK\r\n\r\nso far";
        SSL_write(session.get(), response.data(), static_cast<int>(response.size()));
        if (notifies) {
          SSL_shutdown(session.get());
        }
        shutdown(caller.get(), SHUT_WR);
        serving.stop();  // OpenSSL would answer the hang-up with an alert, and so raise SIGPIPE
      }
    });
    http_connection connection(events,
                               fmt::format("https://localhost:{}", io::local_address(door.get()).port()),
                               {make_tls_client(certificate_file)});
    return ask(connection, {.target = "/"});
  };
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    EXPECT_EQ(answer(version, true).body, "so far");
    EXPECT_EQ(answer(version, false).body, "the server closed the connection");
  }
}

using HttpsGnutls = https_fixture;

TEST_F(HttpsGnutls, UpdatesKeysAndReadsALargeBody) {
  large = share(large->substr(0, 150'000));  // the program prints a byte at a time
  for (const std::string cipher : {"AES-128-GCM", "AES-256-GCM", "CHACHA20-POLY1305"}) {
    const testing::scratch_folder folder;
    util::write_file(folder.path() / "input",
                     "GET /a HTTP/1.1\r\nHost: a\r\n\r\n^rekey^\nGET /v1/large HTTP/1.1\r\nHost: "
                     "a\r\nConnection: close\r\n\r\n");
    const std::string command = fmt::format(
        "exec gnutls-cli --x509cafile {} --inline-commands --logfile {}/log --priority "
        "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+{} --verify-hostname localhost -p {} 127.0.0.1 <{}/input",
        certificate_file, folder.path().string(), cipher, server->port(), folder.path().string());
    ctl::child_process client({{"sh", "-c", command}, folder.path() / "output"});
    ASSERT_TRUE(run_until(events, [&] { return !client.running(); }));
    const std::string output = util::read_file(folder.path() / "output");
    EXPECT_EQ(client.wait(), 0) << output.substr(0, 500);
    EXPECT_THAT(util::read_file(folder.path() / "log"),
                ::testing::AllOf(HasSubstr(cipher), HasSubstr("Rekey was completed")));
    EXPECT_TRUE(output.find("</a|>") != std::string::npos && output.ends_with("head" + *large)) << cipher;
  }
}

}  // namespace
}  // namespace touchline::http
