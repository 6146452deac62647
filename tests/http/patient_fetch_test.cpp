#include "http/patient_fetch.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <future>

#include "io/listener.h"
#include "support/io_harness.h"

namespace touchline::http {
namespace {

/// The server sends a byte of its answer every 25 ms, and then says no more.
fetched fetch_trickle(std::string_view answer) {
  io::loop loop;
  io::unique_fd peer;
  const io::listener listener(loop, util::priority::peers, "127.0.0.1:0",
                              [&](io::unique_fd socket, bool /*out_of_files*/) { peer = std::move(socket); });
  const std::string url = "http://127.0.0.1:" + std::to_string(io::local_address(listener.fd()).port());
  auto result = std::async(std::launch::async,
                           [&] { return fetch_while_arriving(url, {.target = "/", .timeout_ms = 1000}); });
  while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    harness::run_for(loop, 25);
    if (peer && !answer.empty() && ::send(peer.get(), answer.data(), 1, MSG_NOSIGNAL) == 1) {
      answer.remove_prefix(1);
    }
  }
  return result.get();
}

TEST(PatientFetch, OnlySilenceTimesItOut) {
  EXPECT_EQ(fetch_trickle("HTTP/1.1 200 OK\r\nContent-Length: 15\r\n\r\na large segment").body,
            "a large segment");
  EXPECT_EQ(fetch_trickle("HTTP").body, "timed out");
}

}  // namespace
}  // namespace touchline::http
