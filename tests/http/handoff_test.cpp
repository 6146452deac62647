// Servers that share a port, each on a real thread, and connections that move between them.
#include <deque>
#include <future>
#include <latch>
#include <set>

#include "http/exchange.h"
#include "http/http2_client.h"
#include "http/server_group.h"

namespace touchline::http {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;

/// Loop N owns the targets that begin with /v1/N/.
std::optional<std::size_t> loop_named_in(std::string_view target) {
  return target.size() > 5 && target[5] == '/' ? std::optional<std::size_t>(target[4] - '0') : std::nullopt;
}

/// A server that says which loop has answered. Only on_loop() may touch it.
struct serving_loop {
  void handle(const request& incoming, response_handle reply) {
    if (incoming.path.ends_with("hold")) {
      held.push_back(reply);
    } else if (incoming.path.ends_with("age")) {
      reply.respond({.body = fmt::format("<age {}>", reply.age_ms())});
    } else {
      reply.respond({.body = fmt::format("<{} {}|{}>", index, incoming.path, incoming.body)});
    }
  }

  template <class Work>
  auto on_loop(Work work) {
    std::packaged_task<decltype(work())()> task(std::move(work));
    auto result = task.get_future();
    events.post(std::move(task));
    return result.get();
  }

  std::size_t index = 0;
  io::loop events;
  std::optional<http_server> server;
  std::vector<response_handle> held;
  std::jthread thread{[this] { events.run(); }};
};

struct handoff : https_fixture {
  /// Every loop stops before any is destroyed, since another may still be posting to it.
  ~handoff() override {
    for (serving_loop& each : loops) {
      each.events.stop();
      each.thread.join();
    }
  }
  void SetUp() override { write_self_signed(certificate_file, key_file); }

  void serve(http_server_options options = {}) {
    options.group = group = std::make_shared<server_group>(
        "127.0.0.1:0", std::vector{&loops[0].events, &loops[1].events, &loops[2].events}, loop_named_in);
    for (std::size_t index = 0; index < loops.size(); ++index) {
      address = loops[index].on_loop([&options, index, &each = loops[index]] {
        each.index = index;
        each.server.emplace(each.events, options, std::bind_front(&serving_loop::handle, &each));
        return fmt::format("127.0.0.1:{}", each.server->port());
      });
    }
  }
  void serve_https() {
    serve({.certificate_file = certificate_file,
           .key_file = key_file,
           .ticket_secrets = [] { return std::vector<std::string>{"shared"}; },
           .http2 = true});
  }

  static std::string get(std::string_view target) {
    return fmt::format("GET {} HTTP/1.1\r\nHost: a\r\n\r\n", target);
  }
  raw_client client_at(std::size_t index) {
    raw_client client = client_that_sent(get(fmt::format("/v1/{}/first", index)));
    EXPECT_THAT(client.receive_until("first|>"), EndsWith(fmt::format("<{0} /v1/{0}/first|>", index)));
    return client;
  }
  std::string answer_to(tls_client& client, std::string_view target) {
    client.send(get(target));
    std::string received;
    run_until(events, [&] { return (received += client.read_now()).ends_with('>'); });
    return received.substr(std::min(received.rfind('<'), received.size()));
  }
  void await_held(std::size_t index, std::size_t count) {
    serving_loop& at = loops[index];
    ASSERT_TRUE(run_until(events, [&] { return at.on_loop([&] { return at.held.size(); }) == count; }));
  }
  void answer_held(std::size_t index, const response& whole) {
    loops[index].on_loop([&] { loops[index].held.back().respond(whole); });
  }
  /// The loop runs nothing while that does.
  void freeze(std::size_t index, const std::function<void()>& meanwhile) {
    const auto thawed = std::make_shared<std::latch>(1);
    loops[index].events.post([thawed] { thawed->wait(); });
    meanwhile();
    thawed->count_down();
  }
  /// It returns once the connection that `ask` uses has left its server.
  void await_move(const std::function<void()>& ask) {
    const double before = handoffs("moved");
    ask();
    ASSERT_TRUE(run_until(events, [&] { return handoffs("moved") > before; }));
  }
  static double handoffs(const std::string& result) {
    return util::counter("touchline_http_handoffs_total", "", {{"result", result}}).Value();
  }
  static millis age_in(std::string_view text) {
    return std::stoll(std::string(text.substr(text.find("<age ") + 5)));
  }

  std::array<serving_loop, 3> loops;
  std::shared_ptr<server_group> group;
  const double in_place_before = handoffs("served_in_place");
};

TEST_F(handoff, every_loop_accepts_and_no_other_server_can_take_the_port) {
  serve();
  std::set<char> answered;
  for (int tries = 0; tries < 200 && answered.size() < loops.size(); ++tries) {
    const std::string received = client_that_sent(get("/v1/any")).receive_until("|>");
    answered.insert(received.at(received.find('<') + 1));
  }
  EXPECT_EQ(answered.size(), loops.size());
  EXPECT_THROW(io::listen_on(address), std::system_error);
  EXPECT_THROW(server_group(address, {&events, &loops[0].events}, loop_named_in), std::system_error);
}

TEST_F(handoff, pipelined_requests_are_answered_in_order_each_by_its_owner) {
  serve();
  raw_client client = client_at(0);
  client.send(get("/v1/1/a") + get("/v1/any") +
              "PUT /v1/2/b HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\nbody" + get("/v1/0/c"));
  EXPECT_THAT(
      client.receive_until("c|>"),
      ::testing::ContainsRegex("<1 /v1/1/a\\|>.*<1 /v1/any\\|>.*<2 /v1/2/b\\|body>.*<0 /v1/0/c\\|>$"));
  EXPECT_EQ(group->open_connections(), 1U);
  EXPECT_EQ(group->buffered_bytes, 0U);
}

TEST_F(handoff, a_body_that_is_half_here_is_finished_at_the_owner) {
  serve();
  raw_client client = client_at(0);
  await_move([&] {
    client.send("PUT /v1/1/a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n2");
  });
  client.send("\r\ncd\r\n0\r\n\r\n");
  EXPECT_THAT(client.receive_until("d>"), EndsWith("<1 /v1/1/a|abcd>"));
}

TEST_F(handoff, a_client_that_has_finished_sending_is_still_answered) {
  serve();
  raw_client client = client_at(0);
  freeze(1, [&] {
    await_move([&] { client.send(get("/v1/1/a")); });
    client.finish_sending();
  });
  EXPECT_THAT(client.receive_all(), EndsWith("<1 /v1/1/a|>"));
}

TEST_F(handoff, the_wait_for_a_frozen_owner_counts_in_the_age_of_each_request) {
  serve();
  raw_client client = client_at(0);
  freeze(1, [&] {
    await_move([&] { client.send("PUT /v1/1/age HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n"); });
    harness::run_for(events, 300);
    client.send(get("/v1/1/age") + get("/v1/1/last"));
    harness::run_for(events, 300);
  });
  const std::string received = client.receive_until("last|>");
  EXPECT_GE(age_in(received), 580);
  EXPECT_GE(age_in(received.substr(received.rfind("<age "))), 280);
}

TEST_F(handoff, a_connection_stays_while_an_earlier_response_is_followed) {
  serve();
  raw_client client = client_at(0);
  client.send(get("/v1/0/hold") + get("/v1/1/a"));
  await_held(0, 1);
  std::atomic<bool> delivered = false;
  hold_up(client, [&] {
    answer_held(0, {.body = "followed", .on_delivered = [&] { delivered = loops[0].events.runs_here(); }});
    EXPECT_TRUE(run_until(events, [&] { return handoffs("served_in_place") > in_place_before; }));
  });
  EXPECT_THAT(client.receive_until("a|>"), EndsWith("<0 /v1/1/a|>"));
  client.send(get("/v1/1/b"));
  EXPECT_THAT(client.receive_until("b|>"), EndsWith("<1 /v1/1/b|>"));
  EXPECT_TRUE(delivered);
}

TEST_F(handoff, a_connection_whose_owner_has_gone_is_closed) {
  serve();
  raw_client client = client_at(0);
  loops[1].on_loop([&] { loops[1].server.reset(); });
  client.send(get("/v1/1/a"));
  EXPECT_THAT(client.receive_all(), EndsWith("first|>"));
  EXPECT_TRUE(run_until(events, [&] { return group->open_connections() == 0; }));
}

TEST_F(handoff, the_limit_on_connections_is_for_all_loops_and_counts_those_on_their_way) {
  serve({.max_connections = 2});
  const raw_client first = client_at(0);
  raw_client second = client_at(1);
  freeze(2, [&] {
    await_move([&] { second.send(get("/v1/2/a")); });
    EXPECT_EQ(group->open_connections(), 2U);
  });
  EXPECT_THAT(raw_client(events, address).receive_all(), HasSubstr(" 503 "));
}

TEST_F(handoff, a_buffer_that_several_loops_pin_counts_once_and_the_limit_is_for_all_of_them) {
  serve({.max_buffered_bytes = std::size_t{30} << 20});
  const prometheus::Counter& resets =
      util::counter("touchline_http_refusals_total", "", {{"reason", "out_of_buffers"}});
  const double resets_before = resets.Value();
  std::vector<raw_client> clients;
  const auto pin = [&](std::size_t index, const shared_bytes& buffer, std::size_t held_by_then) {
    clients.push_back(client_that_sent(get(fmt::format("/v1/{}/hold", index))));
    await_held(index, held_by_then);
    answer_held(index, {.tail = util::own_reference(buffer)});
  };
  for (std::size_t index = 0; index < loops.size(); ++index) {
    pin(index, large, 1);
  }
  harness::run_for(events, 2 * max_sweep_period_ms);
  EXPECT_TRUE(run_until(events, [&] { return group->pinned_bytes == large->size(); }));
  EXPECT_EQ(resets.Value(), resets_before);

  pin(0, share(*large), 2);
  pin(1, share(*large), 2);
  EXPECT_TRUE(run_until(events, [&] { return resets.Value() > resets_before; }));
}

TEST_F(handoff, tls_goes_along_and_its_ticket_can_be_made_after_the_first_server_has_gone) {
  serve_https();
  for (const int version : {TLS1_3_VERSION, TLS1_2_VERSION}) {  // OpenSSL keeps the records of the second
    tls_client client(events, address);
    client.keep_to(version);
    client.finish_handshake();
    for (const std::size_t index : {0, 1, 2, 0}) {
      EXPECT_EQ(answer_to(client, fmt::format("/v1/{}/a", index)), fmt::format("<{0} /v1/{0}/a|>", index));
    }
    tls_client again(events, address);
    again.keep_to(version);
    again.resume(client);
    EXPECT_TRUE(again.get() && again.resumed());
  }

  std::deque<tls_client> clients;  // until one has been accepted by another loop than the first
  for (const double before = handoffs("moved"); handoffs("moved") == before;) {
    clients.emplace_back(events, address).finish_handshake();
    freeze(0, [&] {
      clients.back().send(get("/v1/0/a"));
      if (run_until(events, [&] { return handoffs("moved") > before; }, 200)) {
        loops[1].on_loop([&] { loops[1].server.reset(); });
        loops[2].on_loop([&] { loops[2].server.reset(); });
      }
    });
    EXPECT_TRUE(clients.back().read_some());
  }
  EXPECT_FALSE(clients.back().ticket().empty());
}

TEST_F(handoff, http2_moves_whenever_no_stream_is_open) {
  serve_https();
  http2_client client(events, address);
  for (const std::size_t index : {0, 1, 2, 1}) {
    EXPECT_EQ(client.get(fmt::format("/v1/{}/a", index)).body, fmt::format("<{0} /v1/{0}/a|>", index));
  }
  const int unfinished = client.ask("/v1/2/put", "PUT");
  client.send_body(unfinished, "ab", false);
  EXPECT_EQ(client.get("/v1/2/b").body, "<2 /v1/2/b|>");
  client.send_body(unfinished, "cd");
  EXPECT_EQ(client.await(unfinished).body, "<2 /v1/2/put|abcd>");
  EXPECT_EQ(handoffs("served_in_place"), in_place_before);
}

TEST_F(handoff, http2_serves_a_second_owners_request_in_place) {
  serve_https();
  http2_client client(events, address);
  const int first = client.ask("/v1/0/hold");
  await_held(0, 1);
  EXPECT_EQ(client.get("/v1/1/a").body, "<0 /v1/1/a|>");
  EXPECT_EQ(handoffs("served_in_place"), in_place_before + 1);
  answer_held(0, {.body = "held"});
  EXPECT_EQ(client.await(first).body, "held");
}

TEST_F(handoff, http2_lets_a_request_with_no_owner_finish_first_but_not_for_long) {
  serve_https();
  // Both come in one record, and the first is answered in the turn that finds the second.
  const auto request = [](int id, std::string_view path) {
    const std::string fields = fmt::format(
        "\x82\x87\x01\x01"
        "a\x04{:c}{}",
        path.size(), path);
    return http2_client::frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM, id,
                               fields);
  };
  for (std::size_t index = 0; index < loops.size(); ++index) {
    tls_client client(events, address);
    client.offer("\2h2");
    client.finish_handshake();
    client.send(NGHTTP2_CLIENT_MAGIC + http2_client::frame(NGHTTP2_SETTINGS, 0, 0, "") +
                request(1, "/v1/any") + request(3, fmt::format("/v1/{}/a", index)));
    std::string received;
    run_until(events, [&] { return (received += client.read_now()).find("/a|>") != std::string::npos; });
    EXPECT_THAT(received, HasSubstr(fmt::format("<{0} /v1/{0}/a|>", index)));
  }

  http2_client client(events, address);
  const char here = client.get("/v1/any").body.at(1);
  client.ask("/v1/hold");
  const std::string foreign = here == '0' ? "/v1/1/a" : "/v1/0/a";
  EXPECT_EQ(client.get(foreign).body, fmt::format("<{} {}|>", here, foreign));
}

TEST_F(handoff, http2_dates_what_came_while_it_waited_for_a_frozen_owner) {
  serve_https();
  http2_client client(events, address);
  client.get("/v1/0/first");
  std::array<int, 2> ids{};
  freeze(1, [&] {
    await_move([&] { ids[0] = client.ask("/v1/1/age"); });
    harness::run_for(events, 300);
    ids[1] = client.ask("/v1/1/age");
    harness::run_for(events, 300);
    client.ask("/v1/1/last");
  });
  EXPECT_GE(age_in(client.await(ids[0]).body), 580);
  EXPECT_GE(age_in(client.await(ids[1]).body), 280);
}

TEST_F(handoff, many_connections_hop_at_once) {
  serve_https();
  const auto trusting = make_tls_client(certificate_file);
  origin = "https://localhost:" + io::split_endpoint(address).port;
  std::deque<http_connection> connections;
  int answers = 0;
  const std::function<void(std::size_t, std::size_t)> hop = [&](std::size_t client, std::size_t left) {
    const std::size_t index = util::stable_hash(client, left) % loops.size();
    connections[client].send({.verb = "PUT",
                              .target = fmt::format("/v1/{}/a", index),
                              .body = "b",
                              .timeout_ms = 20'000,
                              .http2 = client % 2 == 0},
                             [&, client, left, index](const client_response& answer) {
                               EXPECT_EQ(answer.body, fmt::format("<{0} /v1/{0}/a|b>", index));
                               ++answers;
                               if (left > 1) {
                                 hop(client, left - 1);
                               }
                             });
  };
  for (std::size_t client = 0; client < 20; ++client) {
    connections.emplace_back(events, origin, http_client_options{.tls = trusting});
    hop(client, 50);
  }
  EXPECT_TRUE(run_until(events, [&] { return answers == 20 * 50; }));
  connections.clear();
  EXPECT_TRUE(run_until(events, [&] { return group->open_connections() == 0; }));
}

}  // namespace
}  // namespace touchline::http
