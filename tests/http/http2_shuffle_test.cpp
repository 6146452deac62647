// Both ends of a connection do things to its streams in a seeded order. Whatever arrives whole is what was
// sent, whatever nobody broke off arrives, and every source ends once.
#include <random>

#include "http/http2_client.h"

namespace touchline::http {
namespace {

struct call {
  int id = 0;
  response_handle reply;
  std::shared_ptr<manual_source> source;
  std::string sent;
  bool source_ended_it = false;
  bool may_fail = false;
};

struct http2_shuffle : http2_fixture, ::testing::WithParamInterface<unsigned> {
  shared_bytes next_bytes(call& of) {
    const std::size_t size = std::array<std::size_t, 5>{0, 10, 16'384, 50'000, 700'000}.at(random() % 5);
    shared_bytes bytes = share(large->substr(random() % 1000, size));
    of.sent += *bytes;
    return bytes;
  }

  void go_on(call& with, bool to_end) {
    if (with.reply.open()) {
      with.source = to_end ? nullptr : std::make_shared<manual_source>();
      with.reply.respond({.tail = next_bytes(with),
                          .source = with.source,
                          .on_delivered = [] {},
                          .traffic = static_cast<traffic_class>(random() % 3)});
    } else if (with.source && with.source->writer.open() && std::exchange(with.source->asked, false)) {
      const std::array chain{next_bytes(with)};
      with.source_ended_it = to_end;
      with.source->writer.write({.chain = chain, .last = to_end, .on_delivered = [] {}});
    }
  }

  void act(http2_client& client) {
    const auto action = random() % 12;
    if (calls.empty() || action < 2) {
      const int id = hold(client);
      calls.push_back({id, held.back()});
      return;
    }
    call& one = calls[calls.size() - 1 - (random() % std::min<std::size_t>(calls.size(), 5))];
    if (action < 7) {
      go_on(one, action == 2);
    } else if (action == 7) {
      one.may_fail = true;
      client.cancel(one.id);
      static_cast<void>(calls.back().reply.client_gone());
    } else if (action == 8 && one.source && one.source->writer.open()) {
      one.may_fail = one.source_ended_it = true;
      one.source->writer.abort();
    } else {
      client.reads_until([looks = 0U, most = random() % 40]() mutable { return ++looks >= most; });
    }
  }

  std::mt19937 random{GetParam()};
  std::vector<call> calls;
};

INSTANTIATE_TEST_SUITE_P(seeds, http2_shuffle, ::testing::Range(0U, 12U));

TEST_P(http2_shuffle, streams_keep_apart) {
  http2_client client(events, address, GetParam() % 3 == 0 ? 65'535 : http2_client::wide_window);
  for (int step = 0; step < 300; ++step) {
    act(client);
  }
  for (call& each : calls) {
    ASSERT_TRUE(client.reads_until([&] {
      go_on(each, true);
      return each.may_fail || client.answers[each.id].whole;
    }));
    const http2_client::answer& got = client.answers[each.id];
    EXPECT_TRUE(got.whole ? got.body == each.sent : each.sent.starts_with(got.body));
  }
  client.get("/after");
  for (const call& each : calls) {
    EXPECT_TRUE(!each.source || each.source->stops == (each.source_ended_it ? 0 : 1));
  }
}

using http2_writing = http2_fixture;

TEST_F(http2_writing, a_handler_may_ask_after_its_client_while_another_stream_is_written) {
  http2_client client(events, address);
  hold(client);
  const response_handle waiting = held.back();
  for (int round = 0; round < 10; ++round) {
    const int id = hold(client);
    held.back().respond({.tail = share(large->substr(0, 700'000))});
    ASSERT_TRUE(client.reads_until([&] { return waiting.client_seen_to_go() || client.answers[id].whole; }));
    ASSERT_FALSE(waiting.client_gone());
  }
  client.close();
  EXPECT_TRUE(run_until(events, [&] { return waiting.client_seen_to_go(); }));
}

}  // namespace
}  // namespace touchline::http
