// What a TUN device with segmentation offload hands over: one IPv4 packet, or several of one TCP connection
// under a single header. Reading and writing them whole is what makes a delay line cheap.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "local/shared_queue.h"

namespace touchline::local {

/// In host byte order.
using ipv4_address = std::uint32_t;

class tunnel_packet {
 public:
  static constexpr std::size_t max_bytes = 65536 + 16;

  explicit tunnel_packet(std::string_view bytes) : bytes_(bytes) {}

  /// The rest may be used only if so.
  [[nodiscard]] bool is_ipv4() const;
  [[nodiscard]] ipv4_address source() const;
  [[nodiscard]] ipv4_address destination() const;
  /// The Ethernet frames that it stands for.
  [[nodiscard]] packet_train train() const;
  /// Cuts off all but this many of those, at least one.
  void keep_first(std::size_t packets);
  [[nodiscard]] std::string_view bytes() const { return bytes_; }

 private:
  template <class Header>
  [[nodiscard]] Header header_at(std::size_t offset) const;
  [[nodiscard]] std::size_t tcp_offset() const;
  [[nodiscard]] std::size_t payload_offset() const;

  std::string bytes_;
};

}  // namespace touchline::local
