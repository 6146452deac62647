// Several exchanges on one connection of HTTP/2.
#include "http/http2_client.h"

namespace touchline::http {
namespace {

using ::testing::Contains;
using ::testing::Key;
using ::testing::Pair;

struct http2 : http2_fixture {
  std::function<millis()> in_ms(millis span_ms) {
    return [at_ms = events.now_ms() + span_ms] { return at_ms; };
  }
};

TEST_F(http2, answers_with_the_same_fields_and_bodies_as_http_1) {
  http2_client client(events, address);
  const auto& echo = client.get("/v1/a?b");
  EXPECT_EQ(echo.body, "</v1/a|>");
  EXPECT_THAT(echo.fields, ::testing::IsSupersetOf({Pair(":status", "200"), Pair("content-length", "8"),
                                                    Pair("access-control-allow-origin", "*")}));
  EXPECT_THAT(echo.fields, Contains(Key("date")));
  EXPECT_TRUE(client.get("/v1/large").body == "head" + *large);
  EXPECT_TRUE(client.get("/v1/copied").body == *large);
  EXPECT_THAT(client.get("/v1/throw").fields, Contains(Pair(":status", "500")));
  EXPECT_THAT(client.await(client.ask("/v1/a", "OPTIONS")).fields, Contains(Pair(":status", "204")));
  const auto& head = client.await(client.ask("/v1/a", "HEAD"));
  EXPECT_THAT(head.fields, Contains(Pair("content-length", "8")));
  EXPECT_EQ(head.body, "");

  const int put = client.ask("/p", "PUT", {{"expect", "100-continue"}});
  ASSERT_TRUE(client.reads_until([&] { return client.answers[put].fields[":status"] == "100"; }));
  client.send_body(put, "one ", false);
  client.send_body(put, "two");
  EXPECT_EQ(client.await(put).body, "</p|one two>");
}

TEST_F(http2, a_client_that_does_not_ask_for_it_gets_http_1) {
  for (const std::string_view offer : {"", "\10http/1.1", "\3foo"}) {
    tls_client client(events, address);
    client.offer(offer);
    EXPECT_TRUE(client.get());
  }
  EXPECT_EQ(bodies.size(), 3);
}

TEST_F(http2, a_held_request_holds_up_no_other) {
  http2_client client(events, address);
  const int reload = hold(client, "/v1/long-poll");
  EXPECT_EQ(client.get("/b").body, "</b|>");
  held[0].respond({.body = "late"});
  EXPECT_EQ(client.await(reload).body, "late");
}

TEST_F(http2, sound_and_playlists_pass_video_which_leaves_in_order) {
  http2_client client(events, address);
  const std::array ids{hold(client), hold(client), hold(client), hold(client)};
  held[0].respond({.tail = large, .traffic = traffic_class::video});
  held[1].respond({.tail = large, .traffic = traffic_class::video});
  pass(30);
  held[2].respond({.tail = share(std::string(40'000, 's')), .traffic = traffic_class::sound});
  held[3].respond({.body = "playlist"});
  client.await(ids[2]);
  EXPECT_TRUE(client.answers[ids[3]].whole);
  EXPECT_LT(client.answers[ids[0]].body.size(), 2 << 20);  // the kernel had 1 MiB already
  EXPECT_TRUE(client.await(ids[0]).body == *large);
  EXPECT_LE(client.answers[ids[1]].body.size(), 1 << 14);
  EXPECT_TRUE(client.await(ids[1]).body == *large);
}

TEST_F(http2, a_body_that_needs_window_updates_goes_on_in_a_burst_but_requests_wait) {
  http2_client client(events, address, 65'535);
  const int video = hold(client);
  server->defer_reading(60'000);
  held[0].respond({.tail = large, .traffic = traffic_class::video});
  const int next = client.ask("/next");
  EXPECT_TRUE(client.await(video).body == *large);
  EXPECT_EQ(bodies.size(), 1);
  server->defer_reading(0);
  EXPECT_EQ(client.await(next).body, "</next|>");
}

TEST_F(http2, a_body_is_streamed_piece_by_piece_beside_other_answers) {
  http2_client client(events, address);
  const int id = hold(client);
  const auto source = std::make_shared<manual_source>();
  held[0].respond({.source = source});
  const std::array chain{share("b")};
  source->next(events).write({.body = "a", .chain = chain, .after = "c"});
  ASSERT_TRUE(client.reads_until([&] { return client.answers[id].body == "abc"; }));
  EXPECT_EQ(client.get("/b").body, "</b|>");
  source->next(events).write({});
  source->next(events).write({.body = "d"});
  source->next(events).write({.last = true});
  EXPECT_EQ(client.await(id).body, "abcd");
  EXPECT_TRUE(client.answers[id].whole);
  EXPECT_EQ(source->stops, 0);
}

TEST_F(http2, either_side_can_break_off_one_body) {
  http2_client client(events, address);
  const std::array ids{hold(client), hold(client), hold(client)};
  const std::array sources{std::make_shared<manual_source>(), std::make_shared<manual_source>(),
                           std::make_shared<manual_source>()};
  for (std::size_t i = 0; i < ids.size(); ++i) {
    held[i].respond({.body = "start", .source = sources.at(i)});
  }
  sources[0]->next(events).abort();
  EXPECT_FALSE(client.await(ids[0]).whole);
  client.cancel(ids[1]);
  EXPECT_EQ(client.get("/b").body, "</b|>");
  EXPECT_EQ(sources[1]->stops, 1);
  EXPECT_EQ(sources[2]->stops, 0);
  client.close();
  EXPECT_TRUE(run_until(events, [&] { return sources[2]->stops == 1; }));
  EXPECT_EQ(sources[0]->stops, 0);
}

TEST_F(http2, delivery_is_reported_for_each_stream) {
  http2_client client(events, address);
  const std::array ids{hold(client), hold(client)};
  std::array<int, 2> reports{};
  held[1].respond({.tail = share("small"), .on_delivered = [&] { ++reports[1]; }});
  held[0].respond({.tail = large, .on_delivered = [&] { ++reports[0]; }});
  ASSERT_TRUE(run_until(events, [&] { return reports[1] == 1; }));
  EXPECT_EQ(reports[0], 0);
  client.await(ids[0]);
  EXPECT_TRUE(run_until(events, [&] { return reports == std::array{1, 1}; }));
}

TEST_F(http2, a_response_that_its_client_cancelled_on_the_way_is_not_delivered) {
  http2_client client(events, address);
  client.get("/a");
  const int id = hold(client);
  io::acknowledge_now(client.fd());
  static_cast<void>(held[0].probe_client());
  int reports = 0;
  hold_up(client, [&] {
    held[0].respond({.tail = share("small"), .on_delivered = [&] { ++reports; }});
    pass(20);
    client.cancel(id);
    pass(20);
  });
  client.get("/b");
  client.get("/c");
  EXPECT_EQ(reports, 0);
}

TEST_F(http2, a_response_that_is_cancelled_after_its_last_byte_has_been_delivered) {
  http2_client client(events, address);
  int reports = 0;
  for (int round = 1; round <= 5; ++round) {
    held.clear();
    const int id = hold(client);
    held[0].respond({.tail = share("small"), .on_delivered = [&] { ++reports; }});
    client.await(id);
    client.cancel(id);
    ASSERT_TRUE(run_until(events, [&] { return reports == round; }));
  }
}

TEST_F(http2, a_response_that_expires_before_its_end_is_written_takes_only_its_stream) {
  // A wider one would fill loopback's receive window, and a reader that sets the pace is let off.
  http2_client client(events, address, 10'000);
  const std::array ids{hold(client), hold(client)};
  const double before = refusals("out_of_date");
  hold_up(client, [&] {
    held[0].respond({.tail = large, .on_delivered = [] { FAIL(); }, .expires_ms = in_ms(100)});
    EXPECT_TRUE(run_until(events, [&] { return refusals("out_of_date") > before; }));
  });
  held[1].respond({.body = "fresh"});
  EXPECT_FALSE(client.await(ids[0]).whole);
  EXPECT_EQ(client.await(ids[1]).body, "fresh");
}

TEST_F(http2, one_that_expires_in_the_kernel_takes_the_connection_and_never_arrives) {
  http2_client client(events, address);
  hold(client);
  hold(client);
  hold_up(client, [&] {
    held[0].respond({.tail = share("stale"), .expires_ms = in_ms(100)});
    EXPECT_TRUE(run_until(events, [&] { return !held[1].open(); }));
  });
  client.ask("/b");
  EXPECT_TRUE(client.is_dropped());
}

TEST_F(http2, a_piece_in_the_kernel_still_expires_after_its_stream_was_reset) {
  http2_client client(events, address);
  hold(client);
  hold(client);
  const auto source = std::make_shared<manual_source>();
  hold_up(client, [&] {
    held[0].respond({.body = "stale", .source = source, .expires_ms = in_ms(150)});
    source->next(events).abort();
    EXPECT_TRUE(run_until(events, [&] { return !held[1].open(); }));
  });
}

TEST_F(http2, a_write_is_seen_to_be_given_up_before_the_loop_has_read_that) {
  http2_client client(events, address);
  const int put = client.ask("/v1/hold", "PUT");
  client.send_body(put, "choice");
  ASSERT_TRUE(holds(1));
  hold(client);
  held[1].respond({.tail = share("video"), .traffic = traffic_class::video});
  server->defer_reading(60'000);
  EXPECT_FALSE(held[0].client_gone());
  client.cancel(put);
  EXPECT_TRUE(held[0].client_gone());
}

TEST_F(http2, later_frames_do_not_make_a_request_that_lay_unread_look_new) {
  http2_client client(events, address);
  client.get("/a");
  server->defer_reading(60'000);
  client.send_body(client.ask("/v1/hold", "PUT"), "choice");
  pass(300);
  client.send_raw(http2_client::frame(NGHTTP2_PING, 0, 0, "12345678"));
  server->defer_reading(0);
  ASSERT_TRUE(holds(1));
  EXPECT_GE(held[0].age_ms(), 290);
}

TEST_F(http2, the_send_window_follows_video_to_its_end) {
  http2_client client(events, address);
  const int id = hold(client);
  held[0].respond({.tail = large, .traffic = traffic_class::video});
  pass(30);
  EXPECT_GT(server->window().downloads().unacknowledged_bytes, large->size() / 2);
  client.await(id);
  EXPECT_TRUE(run_until(events, [&] { return server->window().downloads().unacknowledged_bytes == 0; }));
}

TEST_F(http2, a_client_that_keeps_its_window_shut_is_not_taken_for_a_full_link) {
  http2_client client(events, address, 0);
  hold(client);
  held[0].respond({.tail = large, .traffic = traffic_class::video});
  pass(100);
  EXPECT_EQ(server->window().downloads().unacknowledged_bytes, 0);
  EXPECT_TRUE(server->window().is_open());
}

TEST_F(http2, a_client_that_is_sent_away_still_gets_all_that_it_has_asked_for) {
  http2_client client(events, address, 1 << 20);
  const std::array ids{hold(client), hold(client)};
  held[0].respond({.headers = "Connection: close\r\n", .body = "move"});
  EXPECT_EQ(client.await(ids[0]).body, "move");
  EXPECT_TRUE(client.said_goodbye);
  held[1].respond({.tail = large});
  EXPECT_TRUE(client.await(ids[1]).body == *large);
  EXPECT_TRUE(client.is_dropped());
}

TEST_F(http2, a_request_that_crosses_the_goodbye_is_answered) {
  http2_client client(events, address);
  const int first = hold(client);
  held[0].respond({.headers = "Connection: close\r\n", .body = "move"});
  pass(50);
  const int crossing = hold(client);  // it has read nothing yet
  ASSERT_EQ(held.size(), 2);
  held[1].respond({.body = "served"});
  EXPECT_EQ(client.await(first).body, "move");
  EXPECT_EQ(client.await(crossing).body, "served");
  EXPECT_TRUE(client.is_dropped());
}

TEST_F(http2, only_a_connection_that_has_nothing_but_a_standby_gives_up_its_place) {
  serve({.max_connections = 2});
  http2_client spare(events, address);
  const int standby = hold(spare, "/v1/held-standby");
  http2_client watching(events, address);
  hold(watching);
  hold(watching, "/v1/held-standby");
  http2_client newcomer(events, address);
  EXPECT_EQ(newcomer.get("/a").body, "</a|>");
  EXPECT_THAT(spare.await(standby).fields, Contains(Pair(":status", "204")));
  EXPECT_TRUE(spare.is_dropped());
  EXPECT_TRUE(held[1].open());
}

}  // namespace
}  // namespace touchline::http
