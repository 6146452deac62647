#include "http/proxy_header.h"
#include "http/server_fixture.h"

namespace touchline::http {
namespace {

using namespace std::string_literals;
using enum proxy_header::outcome;

const std::string get_request = "GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n";
const std::string text_header = "PROXY TCP4 81.2.69.142 10.0.0.1 50000 443\r\n";
const std::string signature = "\r\n\r\n\0\r\nQUIT\n"s;
/// From 2001:218::, with an extension of three bytes.
const std::string binary_header =
    signature + "\x21\x21\0\x27\x20\x01\x02\x18"s + std::string(12 + 16 + 4, '\0') + "\4\0\0"s;

struct proxy_protocol : server_fixture {
  void trust(const std::string& network) {
    start({.request_timeout_ms = 300, .proxy_protocol_from = {io::ip_network::parse(network).value()}});
  }
  /// Whose the server takes the request to be, once it has come in those pieces.
  std::optional<io::ip_address> peer_of(const std::vector<std::string>& pieces) {
    peers.clear();
    raw_client client(events, address);
    for (const std::string& piece : pieces) {
      client.send(piece);
      harness::run_for(events, 10);
    }
    run_until(events, [&] { return !peers.empty() || client.drain(); });
    return peers.empty() ? std::nullopt : std::optional(peers.back());
  }
};

TEST_F(proxy_protocol, names_the_client_however_the_header_is_cut) {
  trust("127.0.0.0/8");
  EXPECT_EQ(peer_of({text_header + get_request}), io::ip_address::parse("81.2.69.142"));
  EXPECT_EQ(peer_of({"P", text_header.substr(1, 20), text_header.substr(21), get_request}),
            io::ip_address::parse("81.2.69.142"));
  EXPECT_EQ(peer_of({binary_header.substr(0, 14), binary_header.substr(14) + get_request}),
            io::ip_address::parse("2001:218::"));
}

TEST_F(proxy_protocol, lets_the_balancers_own_host_speak_for_itself) {
  trust("127.0.0.1");
  for (const std::string& header : {""s, "PROXY UNKNOWN\r\n"s, signature + "\x20\0\0\0"s}) {
    EXPECT_EQ(peer_of({header + get_request}), io::ip_address::parse("127.0.0.1"));
  }
  EXPECT_EQ(peer_of({"P", "UT /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n"}), io::ip_address::parse("127.0.0.1"));
}

TEST_F(proxy_protocol, is_not_taken_from_other_addresses) {
  trust("10.0.0.0/8");
  EXPECT_EQ(peer_of({text_header + get_request}), std::nullopt);
  EXPECT_EQ(peer_of({binary_header + get_request}), std::nullopt);
}

TEST_F(proxy_protocol, closes_a_connection_whose_header_is_wrong_repeated_or_unfinished) {
  trust("127.0.0.1");
  EXPECT_EQ(peer_of({"PROXY TCP4 nowhere 10.0.0.1 1 2\r\n" + get_request}), std::nullopt);
  EXPECT_EQ(peer_of({text_header + text_header + get_request}), std::nullopt);
  EXPECT_EQ(peer_of({"PROXY TCP4 81."}), std::nullopt);
}

TEST(proxy_header, is_refused_past_its_limits) {
  EXPECT_EQ(read_proxy_header("PROXY " + std::string(101, 'x')).read, malformed);
  EXPECT_EQ(read_proxy_header(signature + "\x21\x11\xff\xff").read, malformed);
  EXPECT_EQ(read_proxy_header(signature + "\x21\x11\0\4abcd"s).read, malformed);
  EXPECT_EQ(read_proxy_header(signature + "\x31\x11\0\0"s).read, malformed);
}

}  // namespace
}  // namespace touchline::http
