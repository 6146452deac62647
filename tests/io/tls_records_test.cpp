#include "io/tls_records.h"

#include <gtest/gtest.h>

#include "io/write_queue.h"
#include "support/tls_peer.h"

namespace touchline::io {
namespace {

using namespace std::string_literals;

constexpr char alert = 21;
constexpr char handshake = 22;
constexpr char data = 23;
const std::string update_only = "\x18\0\0\1\0"s;
const std::string update_and_ask = "\x18\0\0\1\1"s;
const std::string a_ticket = "\4\0\0\3abc"s;

std::string seal(record_writer& writer, std::string_view bytes) {
  std::string room(record_writer::max_sealed_bytes(bytes.size()), '\0');
  const std::size_t cut = bytes.size() / 3;
  const std::array pieces{to_iovec(bytes.substr(0, cut)), to_iovec({}), to_iovec(bytes.substr(cut))};
  return std::string(writer.seal(pieces, bytes.size(), room.data()));
}

std::string read_all(record_reader& reader, std::string_view input, std::size_t room_bytes = 100'000) {
  std::string all;
  std::string room(room_bytes, '\0');
  do {
    all.append(room, 0, reader.read(std::exchange(input, {}), room));
  } while (reader.has_data());
  return all;
}

struct TlsRecords : ::testing::TestWithParam<bool> {
  void SetUp() override {
    if (!aes_gcm::available()) {
      GTEST_SKIP() << "this processor leaves records to OpenSSL";
    }
  }

  /// What a fresh reader must answer to the records, after which it hands on nothing more.
  [[nodiscard]] std::optional<tls_alert> refusal_of(
      const std::function<std::string(harness::reference_sealer&)>& records, bool is_client = false) const {
    harness::reference_sealer from(peer.server_secret);
    record_reader reader(peer.server_secret, is_client);
    std::string input = from.record(data, "before");
    input += records(from);
    input += from.record(data, "after");
    EXPECT_EQ(read_all(reader, input), "before");
    return reader.end() && !reader.end()->from_peer ? std::optional(reader.end()->alert) : std::nullopt;
  }

  [[nodiscard]] std::optional<tls_alert> refusal_of(char type, const std::string& content,
                                                    std::size_t padding = 0) const {
    return refusal_of([&](auto& from) { return from.record(type, content, padding); });
  }

  harness::openssl_peer peer{GetParam()};
  harness::reference_sealer sealer{peer.server_secret};
};

INSTANTIATE_TEST_SUITE_P(Aes256, TlsRecords, ::testing::Bool());

TEST_P(TlsRecords, OpensslAndWeReadEachOtherAtEverySize) {
  record_writer writer(peer.client_secret);
  record_reader reader(peer.server_secret, true);
  const std::string bytes = util::random_bytes(70'000);
  for (std::size_t size = 1; size < bytes.size(); size += size < 2100 || size % 16384 > 16380 ? 1 : 89) {
    const std::string_view sent = std::string_view(bytes).substr(size % 7, size);
    ASSERT_TRUE(peer.read(seal(writer, sent)).data == sent) << size;
    ASSERT_TRUE(read_all(reader, peer.write(sent), sent.size() + size % 64) == sent) << size;
  }
  EXPECT_EQ(peer.read(writer.seal_alert(tls_alert::close_notify)).error, SSL_ERROR_ZERO_RETURN);
}

TEST_P(TlsRecords, InputMayBeCutAnywhereAndReadIntoAnyRoom) {
  std::string input = sealer.record(data, "one\0\0"s, 40);
  input += sealer.record(data, "");
  input += sealer.record(handshake, a_ticket + update_and_ask.substr(0, 2));
  input += sealer.record(handshake, update_and_ask.substr(2), 3);
  sealer.update_key();
  input += sealer.record(alert, "\1\x5a");  // user_canceled
  input += sealer.record(data, "two");
  input += sealer.record(alert, "\1\0"s);
  input += "anything";
  for (std::size_t piece = 1; piece <= input.size(); ++piece) {
    record_reader reader(peer.server_secret, true);
    std::string all;
    for (std::size_t from = 0; from < input.size(); from += piece) {
      all += read_all(reader, std::string_view(input).substr(from, piece), 1 + piece % 40);
    }
    ASSERT_EQ(all, "one\0\0two"s) << piece;
    ASSERT_EQ(reader.take_ticket(), a_ticket);
    ASSERT_TRUE(reader.take_update_request());
    ASSERT_TRUE(reader.end() && reader.end()->from_peer && reader.end()->alert == tls_alert::close_notify);
  }
}

TEST_P(TlsRecords, KeysAreUpdatedBothWaysAndManyRequestsGetOneAnswer) {
  record_writer writer(peer.client_secret);
  record_reader reader(peer.server_secret, true);
  for (const int kind : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    SSL_key_update(peer.session(), kind);
    EXPECT_EQ(read_all(reader, peer.write("down")), "down");
    ASSERT_EQ(reader.take_update_request(), kind == SSL_KEY_UPDATE_REQUESTED);
  }
  writer.update_key_soon();
  writer.update_key_soon();
  const std::string records = seal(writer, "up");
  EXPECT_EQ(records.size(), 2 * record_overhead_bytes + update_only.size() + 2);
  EXPECT_EQ(peer.read(records + seal(writer, "!")).data, "up!");
}

TEST_P(TlsRecords, KeyUpdatesAreLimitedInOneReadButNotInAConnection) {
  record_reader reader(peer.server_secret, false);
  const auto bytes_read_between_updates = [&](int updates) {
    std::string input;
    for (int count = 0; count < updates; ++count) {
      input += sealer.record(handshake, update_only);
      sealer.update_key();
      input += sealer.record(data, "x");
    }
    return read_all(reader, input).size();
  };
  for (int reads = 0; reads < 10; ++reads) {
    ASSERT_EQ(bytes_read_between_updates(max_handshake_messages_per_read), max_handshake_messages_per_read);
    ASSERT_FALSE(reader.end());
  }
  EXPECT_EQ(bytes_read_between_updates(300), max_handshake_messages_per_read);
  EXPECT_TRUE(reader.end() && reader.end()->alert == tls_alert::unexpected_message);
}

TEST_P(TlsRecords, NoKeySealsMoreRecordsThanItsLimit) {
  record_writer writer(peer.server_secret, 3);
  const std::string full(max_record_content_bytes, 'x');
  std::string expected;
  for (int record = 0; record < 5; ++record) {
    if (record == 2 || record == 4) {
      expected += sealer.record(handshake, update_only);
      sealer.update_key();
    }
    expected += sealer.record(data, full);
  }
  EXPECT_TRUE(seal(writer, std::string(5 * full.size(), 'x')) == expected);
}

TEST_P(TlsRecords, AnyChangedBitEndsTheInputAndNothingOfItsRecordIsHandedOn) {
  const std::string record = sealer.record(data, "secret", 2);
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string changed = record + std::string(17'000, 'x');
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1 << bit % 8));
    record_reader reader(peer.server_secret, true);
    ASSERT_EQ(read_all(reader, changed), "") << bit;
    ASSERT_TRUE(reader.end() && !reader.end()->from_peer) << bit;
  }
}

TEST_P(TlsRecords, ARecordThatIsDroppedOrUnderAnOldKeyIsRefused) {
  EXPECT_EQ(refusal_of([](auto& from) { return from.record(data, "lost").substr(0, 0); }),
            tls_alert::bad_record_mac);
  EXPECT_EQ(refusal_of(handshake, update_only), tls_alert::bad_record_mac);
}

TEST_P(TlsRecords, BadHeadersAreRefusedWithTheirAlerts) {
  const auto header = [&](const std::string& bytes) { return refusal_of([&](auto&) { return bytes; }); };
  EXPECT_EQ(header("\x14\3\3\0\1\1"s), tls_alert::unexpected_message);    // ChangeCipherSpec
  EXPECT_EQ(header("\x15\3\3\0\2\1\0"s), tls_alert::unexpected_message);  // close_notify in the clear
  EXPECT_EQ(header("\x17\3\3\x41\1"s), tls_alert::record_overflow);
  EXPECT_EQ(header("\x17\3\3\0\0"s), tls_alert::bad_record_mac);
}

TEST_P(TlsRecords, BadContentsAreRefusedWithTheirAlerts) {
  EXPECT_EQ(refusal_of(data, std::string(max_record_content_bytes + 1, 'x')), tls_alert::record_overflow);
  EXPECT_EQ(refusal_of(data, "x", max_record_content_bytes), tls_alert::record_overflow);
  EXPECT_EQ(refusal_of(0, "", 5), tls_alert::unexpected_message);
  EXPECT_EQ(refusal_of(20, "\1"), tls_alert::unexpected_message);
  EXPECT_EQ(refusal_of(alert, ""), tls_alert::unexpected_message);
  EXPECT_EQ(refusal_of(alert, "\1"), tls_alert::decode_error);
  EXPECT_EQ(refusal_of(alert, "\1\0\1\0"s), tls_alert::decode_error);
  EXPECT_EQ(refusal_of(handshake, ""), tls_alert::unexpected_message);
  EXPECT_EQ(refusal_of(handshake, a_ticket), tls_alert::unexpected_message);
  EXPECT_EQ(refusal_of(handshake, "\1\0\0\1x"s), tls_alert::unexpected_message);  // renegotiation
  EXPECT_EQ(refusal_of(handshake, "\x18\0\0\2\0\0"s), tls_alert::decode_error);
  EXPECT_EQ(refusal_of(handshake, "\x18\0\0\1\2"s), tls_alert::illegal_parameter);
  EXPECT_EQ(refusal_of(handshake, update_only + update_only), tls_alert::unexpected_message);
  EXPECT_EQ(refusal_of(handshake, update_only.substr(0, 4)), tls_alert::unexpected_message);  // then data
  EXPECT_EQ(refusal_of([](auto& from) { return from.record(handshake, "\4\3\0\0"s); }, true),
            tls_alert::decode_error);
}

TEST_P(TlsRecords, AnAlertIsAnErrorWhateverItsLevel) {
  record_reader reader(peer.server_secret, true);
  read_all(reader, sealer.record(alert, "\1\xee"));
  ASSERT_TRUE(reader.end() && reader.end()->from_peer);
  EXPECT_EQ(static_cast<int>(reader.end()->alert), 0xee);
}

}  // namespace
}  // namespace touchline::io
