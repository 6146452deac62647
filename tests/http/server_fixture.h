// An HTTP server that echoes each request, or holds it for the test to answer.
#pragma once

#include <gmock/gmock.h>
#include <linux/filter.h>

#include <optional>
#include <stdexcept>
#include <thread>

#include "http/body_source.h"
#include "http/http_client.h"
#include "http/http_server.h"
#include "support/io_harness.h"

namespace touchline::http {

using harness::raw_client;
using harness::run_until;

/// A body that the test writes.
struct manual_source final : body_source {
  void proceed(body_writer to) override {
    EXPECT_FALSE(std::exchange(asked, true));
    writer = to;
    on_proceed();
  }
  void stop() noexcept override { ++stops; }

  /// Waits until the server asks for a piece.
  body_writer next(io::loop& events) {
    EXPECT_TRUE(run_until(events, [this] { return asked; }));
    return std::exchange(asked, false) ? writer : body_writer();
  }

  std::function<void()> on_proceed = [] {};
  body_writer writer;
  bool asked = false;
  int stops = 0;
};

struct server_fixture : ::testing::Test {
  void start(http_server_options options = {}) {
    options.listen = "127.0.0.1:0";
    server.emplace(events, std::move(options), std::bind_front(&server_fixture::handle, this));
    address = fmt::format("127.0.0.1:{}", server->port());
  }

  void handle(const request& incoming, response_handle reply) {
    bodies.emplace_back(incoming.body);
    peers.push_back(incoming.peer);
    if (incoming.path == "/v1/hold") {
      held.push_back(reply);
    } else if (incoming.path == "/v1/large") {
      reply.respond({.body = "head", .tail = large});
    } else if (incoming.path == "/v1/copied") {
      reply.respond({.body = *large});
    } else if (incoming.path == "/v1/costly") {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    } else if (incoming.path == "/v1/held-standby") {
      held.emplace_back(reply).hold_as_standby();
    } else if (incoming.path == "/v1/long-poll") {
      held.emplace_back(reply).hold_as_long_poll();
    } else if (incoming.path == "/v1/standby") {
      reply.respond({.status = 204, .standby = true});
    } else if (incoming.path == "/v1/throw") {
      throw std::runtime_error("planted");
    } else {
      reply.respond(
          {.content_type = "text/plain", .body = fmt::format("<{}|{}>", incoming.path, incoming.body)});
    }
  }

  raw_client client_that_sent(std::string_view bytes) {
    raw_client client(events, address);
    client.send(bytes);
    return client;
  }

  bool holds(std::size_t count) {
    return run_until(events, [&] { return held.size() == count; });
  }

  /// Nothing reaches the client while that runs.
  static void hold_up(const auto& client, const std::function<void()>& meanwhile) {
    sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop_all};
    ASSERT_EQ(setsockopt(client.fd(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
    meanwhile();
    io::set_option(client.fd(), SOL_SOCKET, SO_DETACH_FILTER, 0);
  }

  fetched ask(http_connection& connection, const client_request& request) {
    std::optional<fetched> result;
    connection.send(request, [&](const client_response& answer) {
      result = {answer.status, std::string(answer.status == 0 ? answer.error : answer.body)};
    });
    run_until(events, [&] { return result.has_value(); });
    return result.value_or(fetched{-1, "no callback"});
  }

  io::loop events;
  std::optional<http_server> server;
  std::string address;
  std::vector<std::string> bodies;
  std::vector<io::ip_address> peers;
  std::vector<response_handle> held;
  shared_bytes large = share(util::random_bytes(std::size_t{12} << 20));
};

}  // namespace touchline::http
