// Responses that go out of date while the network holds them up.
#include <linux/filter.h>

#include "http/server_fixture.h"
#include "util/metrics.h"

namespace touchline::http {
namespace {

struct expiry : server_fixture {
  expiry() { start(); }

  raw_client ask_with(std::string_view headers) {
    raw_client client = client_that_sent(fmt::format("GET /v1/hold HTTP/1.1\r\nHost: a\r\n{}\r\n", headers));
    EXPECT_TRUE(holds(held.size() + 1));
    return client;
  }
  void answer(shared_bytes tail, std::function<millis()> expires_ms) {
    const std::array chain{share("the end")};
    held.back().respond({.tail = std::move(tail), .chain = chain, .expires_ms = std::move(expires_ms)});
  }
  std::function<millis()> in_ms(millis span_ms) {
    return [at_ms = events.now_ms() + span_ms] { return at_ms; };
  }
  /// Nothing reaches the client while that runs.
  static void hold_up(const raw_client& client, const std::function<void()>& meanwhile) {
    sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop_all};
    ASSERT_EQ(setsockopt(client.fd(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
    meanwhile();
    io::set_option(client.fd(), SOL_SOCKET, SO_DETACH_FILTER, 0);
  }
  void let_expire(const raw_client& client, millis span_ms) {
    const auto& resets = util::counter("touchline_http_refusals_total", "", {{"reason", "out_of_date"}});
    hold_up(client, [&, before = resets.Value()] {
      answer(nullptr, in_ms(span_ms));
      EXPECT_TRUE(run_until(events, [&] { return resets.Value() > before; }));
    });
  }
  /// The client's byte draws a reset from a server that has dropped the connection.
  static bool arrives(raw_client& client) {
    client.send("\r");
    return client.receive_until("the end").ends_with("the end");
  }
};

TEST_F(expiry, one_that_the_network_still_holds_up_never_arrives) {
  raw_client client = ask_with("");
  let_expire(client, 100);
  EXPECT_FALSE(arrives(client));
}

TEST_F(expiry, nor_does_the_last_of_a_connection_that_would_have_been_closed_by_then) {
  raw_client client = ask_with("Connection: close\r\n");
  let_expire(client, 3200);
  EXPECT_FALSE(arrives(client));
}

TEST_F(expiry, one_whose_expiry_is_put_off_arrives_however_late) {
  raw_client client = ask_with("");
  hold_up(client, [&] {
    answer(nullptr, [this] { return events.now_ms() + 100; });
    harness::run_for(events, 300);
  });
  EXPECT_TRUE(arrives(client));
}

TEST_F(expiry, one_that_has_arrived_leaves_its_connection_open) {
  raw_client client = ask_with("");
  millis at_ms = std::numeric_limits<millis>::max();
  answer(nullptr, [&] { return at_ms; });
  client.receive_until("the end");
  client.send("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(holds(2));
  at_ms = 0;
  harness::run_for(events, 1100);
  EXPECT_TRUE(held.back().open());
}

TEST_F(expiry, a_client_that_reads_at_its_own_pace_gets_all_of_it) {
  raw_client client = ask_with("Connection: close\r\n");
  answer(large, in_ms(1000));
  harness::run_for(events, 1200);
  EXPECT_TRUE(client.receive_all().ends_with("the end"));
}

}  // namespace
}  // namespace touchline::http
