// Responses that go out of date while the network holds them up.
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
    held.back().respond({.tail = std::move(tail),
                         .chain = chain,
                         .expires_ms = std::move(expires_ms),
                         .finish_once_begun = finish_once_begun});
  }
  std::function<millis()> in_ms(millis span_ms) {
    return [at_ms = events.now_ms() + span_ms] { return at_ms; };
  }
  void await_reset() {
    EXPECT_TRUE(run_until(events, [&] { return resets.Value() > resets_before; }));
  }
  void let_expire(const raw_client& client, millis span_ms) {
    hold_up(client, [&] {
      answer(nullptr, in_ms(span_ms));
      await_reset();
    });
  }
  /// The client's byte draws a reset from a server that has dropped the connection.
  static bool arrives(raw_client& client) {
    client.send("\r");
    return client.receive_until("the end").ends_with("the end");
  }
  /// Its first piece arrives, and the network holds up its last.
  void answer_half(raw_client& client, const std::function<void()>& meanwhile) {
    const auto source = std::make_shared<manual_source>();
    held.back().respond({.body = "the start", .source = source, .finish_once_begun = finish_once_begun});
    client.receive_until("the start");
    io::acknowledge_now(client.fd());
    hold_up(client, [&] {
      source->next(events).write({.body = "the end", .last = true, .expires_ms = in_ms(100)});
      meanwhile();
    });
  }

  bool finish_once_begun = false;
  const prometheus::Counter& resets =
      util::counter("touchline_http_refusals_total", "", {{"reason", "out_of_date"}});
  const double resets_before = resets.Value();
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

TEST_F(expiry, a_client_that_has_finished_sending_does_not_escape_it) {
  raw_client client = ask_with("");
  hold_up(client, [&] {
    answer(nullptr, in_ms(200));
    client.finish_sending();
    await_reset();
  });
}

TEST_F(expiry, nor_does_one_that_asks_for_something_else_meanwhile) {
  raw_client client = ask_with("");
  hold_up(client, [&] {
    answer(nullptr, in_ms(200));
    client.send("GET /v1/playlist HTTP/1.1\r\nHost: a\r\n\r\n");
    await_reset();
  });
}

TEST_F(expiry, a_body_is_cut_short_if_its_rest_is_held_up) {
  raw_client client = ask_with("");
  answer_half(client, [this] { await_reset(); });
  client.send("\r");
  EXPECT_THAT(client.receive_all(), ::testing::EndsWith("the start\r\n"));
}

TEST_F(expiry, a_client_that_cannot_survive_that_gets_the_rest) {
  finish_once_begun = true;
  raw_client client = ask_with("Connection: close\r\n");
  answer_half(client, [this] { harness::run_for(events, 400); });
  EXPECT_THAT(client.receive_all(), ::testing::EndsWith("the end\r\n0\r\n\r\n"));
}

TEST_F(expiry, but_not_a_response_of_which_it_has_had_nothing) {
  finish_once_begun = true;
  raw_client client = client_that_sent("GET /earlier HTTP/1.1\r\nHost: a\r\n\r\n");
  client.receive_until("</earlier|>");
  client.send("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(holds(1));
  let_expire(client, 100);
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

TEST_F(expiry, also_if_its_expiry_was_still_far_off_when_it_was_written) {
  raw_client client = ask_with("Connection: close\r\n");
  answer(large, in_ms(2000));
  harness::run_for(events, 2200);
  EXPECT_TRUE(client.receive_all().ends_with("the end"));
}

TEST_F(expiry, and_if_the_server_was_stalled_from_then_until_after_it) {
  raw_client client = ask_with("Connection: close\r\n");
  answer(large, in_ms(1600));
  std::this_thread::sleep_for(std::chrono::milliseconds(1700));
  harness::run_for(events, 100);
  EXPECT_TRUE(client.receive_all().ends_with("the end"));
}

TEST_F(expiry, such_a_stall_does_not_excuse_the_network) {
  raw_client client = ask_with("");
  hold_up(client, [&] {
    answer(nullptr, in_ms(1600));
    std::this_thread::sleep_for(std::chrono::milliseconds(1700));
    await_reset();
  });
  EXPECT_FALSE(arrives(client));
}

TEST_F(expiry, but_a_pause_during_an_earlier_response_excuses_nothing) {
  raw_client client = ask_with("");
  const std::array chain{share("the first")};
  held.back().respond({.tail = large, .chain = chain});
  harness::run_for(events, 1500);
  client.receive_until("the first");
  client.send("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(holds(2));
  let_expire(client, 100);
  EXPECT_FALSE(arrives(client));
}

}  // namespace
}  // namespace touchline::http
