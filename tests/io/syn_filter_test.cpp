#include "io/syn_filter.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "io/socket.h"

namespace touchline::io {
namespace {

struct syn_filter : ::testing::Test {
  /// Loopback connects within the call, and an ignored SYN is not repeated for a second.
  [[nodiscard]] std::size_t connected_of(int callers) {
    std::size_t connected = 0;
    for (int caller = 0; caller < callers; ++caller) {
      unique_fd client = start_connect(local_address(listening.get()), "");
      if (unique_fd server = accept_within(5)) {
        ++connected;
        last_client = std::move(client);
        last_server = std::move(server);
      }
    }
    return connected;
  }
  [[nodiscard]] unique_fd accept_within(int wait_ms) const {
    pollfd ready{listening.get(), POLLIN, 0};
    poll(&ready, 1, wait_ms);
    return unique_fd(accept4(listening.get(), nullptr, nullptr, SOCK_CLOEXEC));
  }

  unique_fd listening = listen_on("127.0.0.1:0");
  unique_fd last_client;
  unique_fd last_server;
};

TEST_F(syn_filter, lets_in_its_share_of_callers_and_then_all_of_them_again) {
  let_in(listening.get(), 0);
  EXPECT_EQ(connected_of(20), 0);
  EXPECT_GE(callers_ignored(listening.get()), 20);
  let_in(listening.get(), 0.25);
  EXPECT_NEAR(connected_of(200), 50, 40);  // over six standard deviations
  let_in(listening.get(), 1);
  for (int caller = 0; caller < 20; ++caller) {
    const unique_fd client = start_connect(local_address(listening.get()), "");
    EXPECT_TRUE(accept_within(900));
  }
}

TEST_F(syn_filter, drops_nothing_of_a_connection_that_it_has_let_in) {
  let_in(listening.get(), 0.25);
  ASSERT_GT(connected_of(100), 0);
  let_in(listening.get(), 0);
  for (char sent = 0; sent < 100; ++sent) {
    char received = -1;
    ASSERT_EQ(send(last_client.get(), &sent, 1, 0), 1);
    ASSERT_EQ(recv(last_server.get(), &received, 1, 0), 1);
    EXPECT_EQ(received, sent);
  }
  tcp_info sender{};
  socklen_t size = sizeof sender;
  ASSERT_EQ(getsockopt(last_client.get(), IPPROTO_TCP, TCP_INFO, &sender, &size), 0);
  EXPECT_LT(sender.tcpi_total_retrans, 10);
}

}  // namespace
}  // namespace touchline::io
