// Other people's traffic: TCP connections between two addresses of this host, each sending all that it can.
#pragma once

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "local/tunnel_packet.h"

namespace touchline::local {

class downloads {
 public:
  /// Blocks until they are connected. Throws if they cannot be.
  downloads(std::size_t count, ipv4_address server, ipv4_address client);

  /// Received since the last call.
  std::uint64_t take_bytes() { return bytes_.exchange(0); }

 private:
  class tcp_socket {
   public:
    /// Throws if `fd` is a failure's.
    explicit tcp_socket(int fd);
    tcp_socket(tcp_socket&& other) noexcept;
    ~tcp_socket();
    [[nodiscard]] int fd() const { return fd_; }

   private:
    int fd_;
  };

  static tcp_socket bound_to(ipv4_address address);
  void run(const std::stop_token& stop);

  std::vector<tcp_socket> senders_;
  std::vector<tcp_socket> receivers_;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::jthread thread_;
};

}  // namespace touchline::local
