#include "local/tunnel_packet.h"

#include <gtest/gtest.h>

namespace touchline::local {
namespace {

using namespace std::string_literals;

constexpr std::size_t ip_at = 10;
constexpr std::size_t tcp_flags_at = ip_at + 20 + 13;

/// 3,000 bytes from 127.1.0.2 to 127.200.0.1, to be cut into packets of 1,448, with FIN, PSH and ACK.
std::string offloaded_packet() {
  const std::string offload = "\x01\x01\x34\x00\xa8\x05\x14\x00\x10\x00"s;
  const std::string ip = "\x45\x00\x0b\xec\x00\x00\x40\x00\x40\x06\x30\x40\x7f\x01\x00\x02\x7f\xc8\x00\x01"s;
  return offload + ip + std::string(12, '\0') + "\x80\x19" + std::string(18, '\0') + std::string(3000, 'x');
}

unsigned word_at(std::string_view bytes, std::size_t at) {
  return (256U * static_cast<unsigned char>(bytes[at])) + static_cast<unsigned char>(bytes[at + 1]);
}

bool ip_checksum_is_right(std::string_view bytes) {
  unsigned sum = 0;
  for (std::size_t at = ip_at; at < ip_at + 20; at += 2) {
    sum += word_at(bytes, at);
  }
  return sum % 0xffff == 0;
}

TEST(TunnelPacket, StandsForTheFramesThatItWouldBeCutInto) {
  tunnel_packet packet(offloaded_packet());
  ASSERT_TRUE(packet.is_ipv4());
  EXPECT_EQ(packet.source(), 0x7f010002);
  EXPECT_EQ(packet.destination(), 0x7fc80001);
  EXPECT_EQ(packet.train().packets, 3);
  EXPECT_EQ(packet.train().packet_bytes, 1514);
  EXPECT_EQ(packet.train().last_bytes, 66 + 104);
  packet.keep_first(3);
  EXPECT_EQ(packet.bytes(), offloaded_packet());
}

TEST(TunnelPacket, IsAValidPacketOnceItsTailIsDropped) {
  tunnel_packet packet(offloaded_packet());
  ASSERT_TRUE(ip_checksum_is_right(packet.bytes()));
  packet.keep_first(1);
  EXPECT_EQ(packet.bytes().size(), ip_at + 1500);
  EXPECT_EQ(word_at(packet.bytes(), ip_at + 2), 1500);
  EXPECT_TRUE(ip_checksum_is_right(packet.bytes()));
  EXPECT_EQ(packet.bytes()[tcp_flags_at], '\x10');
}

}  // namespace
}  // namespace touchline::local
