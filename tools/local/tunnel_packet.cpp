#include "local/tunnel_packet.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <cstring>

namespace touchline::local {
namespace {

/// The kernel's virtio_net_hdr, whose header does not compile as C++.
struct offload_header {
  std::uint8_t flags;
  std::uint8_t gso_type;
  std::uint16_t hdr_len;
  std::uint16_t gso_size;  // 0 for a single packet
  std::uint16_t csum_start;
  std::uint16_t csum_offset;
};

constexpr std::size_t ip_offset = sizeof(offload_header);

/// After one word of the header has changed (RFC 1624).
std::uint16_t updated_checksum(std::uint16_t checksum, std::uint16_t was, std::uint16_t now) {
  std::uint32_t sum = static_cast<std::uint16_t>(~checksum) + static_cast<std::uint16_t>(~was) + now;
  sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<std::uint16_t>(~(sum + (sum >> 16)));
}

}  // namespace

template <class Header>
Header tunnel_packet::header_at(std::size_t offset) const {
  Header header{};
  std::memcpy(&header, bytes_.data() + offset, sizeof header);
  return header;
}

bool tunnel_packet::is_ipv4() const {
  return bytes_.size() >= ip_offset + sizeof(iphdr) && header_at<iphdr>(ip_offset).version == IPVERSION;
}

ipv4_address tunnel_packet::source() const {
  return ntohl(header_at<iphdr>(ip_offset).saddr);
}

ipv4_address tunnel_packet::destination() const {
  return ntohl(header_at<iphdr>(ip_offset).daddr);
}

std::size_t tunnel_packet::tcp_offset() const {
  return ip_offset + (std::size_t{4} * header_at<iphdr>(ip_offset).ihl);
}

std::size_t tunnel_packet::payload_offset() const {
  return tcp_offset() + (std::size_t{4} * header_at<tcphdr>(tcp_offset()).doff);
}

packet_train tunnel_packet::train() const {
  const std::size_t each = header_at<offload_header>(0).gso_size;
  if (each == 0) {
    return {.packet_bytes = ETHER_HDR_LEN + bytes_.size() - ip_offset};
  }
  const std::size_t headers = ETHER_HDR_LEN + payload_offset() - ip_offset;
  const std::size_t payload = bytes_.size() - payload_offset();
  const std::size_t full = (payload - 1) / each;
  return {
      .packets = full + 1, .packet_bytes = headers + each, .last_bytes = headers + payload - (full * each)};
}

// TCP's checksum needs no change: the kernel neither fills in nor checks that of an offloaded packet.
void tunnel_packet::keep_first(std::size_t packets) {
  if (packets >= train().packets) {
    return;
  }
  bytes_.resize(payload_offset() + (packets * header_at<offload_header>(0).gso_size));
  auto ip = header_at<iphdr>(ip_offset);
  const std::uint16_t length = htons(static_cast<std::uint16_t>(bytes_.size() - ip_offset));
  ip.check = updated_checksum(ip.check, ip.tot_len, length);
  ip.tot_len = length;
  std::memcpy(bytes_.data() + ip_offset, &ip, sizeof ip);
  auto tcp = header_at<tcphdr>(tcp_offset());
  tcp.fin = tcp.psh = 0;  // they were the last packet's
  std::memcpy(bytes_.data() + tcp_offset(), &tcp, sizeof tcp);
}

}  // namespace touchline::local
