// GET {n}.m4s?stream=1 at one simulated edge.
#include <gmock/gmock.h>

#include "edge/simulated_network.h"
#include "edge/streaming_client.h"

namespace touchline::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

struct streaming : ::testing::Test {
  streaming() {
    match.info.mutable_choices()->set_pixels(true);
    edge.compositor.later_parts_only_join = true;
    close_with(3);
    edge.core.context().placement.join(1, nth(0),
                                       [this](const auto& place) { session = place.value().session; });
    net.world.run_for(100);
  }

  /// Three were declared, unless there are none.
  void close_with(int parts) {
    feed::held_seal held{.arrived_ms = 777, .arrived_local_ms = net.world.now_ms()};
    held.sealed.set_number(match.next());
    held.sealed.set_duration_ms(segment_period_ms);
    held.sealed.set_planned_parts(parts == 0 ? 0 : 3);
    while (held.sealed.parts_size() < parts) {
      held.sealed.add_parts();
    }
    match.seals.push_back(std::make_shared<feed::held_seal>(held));
    edge.feed.changed(1);
    net.world.run_for(50);
  }
  void add_part() {
    edge.feed.publish_part(1);
    net.world.run_for(50);
  }
  void get(segment_number number = 1, std::string_view query = "stream=1&wait=2000") {
    edge.core.segments().get({{.query = query}, client.reply(), session, match}, number);
    net.world.run_for(100);
  }
  [[nodiscard]] edge::viewer_slot& slot() const { return *edge.core.context().viewers.find(session.session); }

  simulated_network net{{.machines = 1}};
  simulated_edge& edge = net.edges.front();
  feed::match& match = edge.feed.match(1);
  session_claims session;
  streaming_client client{edge.host};
};

TEST_F(streaming, sends_each_part_as_it_comes_and_the_receipt_last) {
  get();
  EXPECT_EQ(client.status, 0);
  add_part();
  EXPECT_THAT(client.headers, ::testing::AllOf(HasSubstr("Touchline-Stream: 1"), Not(HasSubstr("Pause"))));
  add_part();
  EXPECT_EQ(client.labels.size(), 2);
  close_with(3);
  EXPECT_THAT(client.labels, ElementsAre("1 in 0 for 0", "1 in 0 for 0", "1 in 0 for 0"));
  ASSERT_TRUE(client.whole);
  EXPECT_THAT(client.boxes, ::testing::AllOf(HasSubstr(R"("bytes":)"), Not(HasSubstr("receipt"))));
  std::string receipt;
  net.signer.append_receipt(receipt, session.session, {1, 0, 0});
  EXPECT_THAT(client.last_box, HasSubstr(receipt + R"(","arrived":777})"));
  EXPECT_THAT(client.expiries, ::testing::Each(::testing::IsTrue()));
  client.on_delivered();
  EXPECT_THAT(edge.sessions.delivered, ElementsAre(1));
  EXPECT_EQ(slot().requests, 0);
}

TEST_F(streaming, a_segment_that_ends_early_earns_when_it_closes) {
  add_part();
  get();
  close_with(1);
  EXPECT_THAT(client.labels, ElementsAre("1 in 0 for 0", ""));
  EXPECT_THAT(client.last_box, HasSubstr("receipt"));
  EXPECT_TRUE(client.on_delivered);
}

TEST_F(streaming, a_segment_that_has_closed_comes_whole) {
  get(0);
  EXPECT_THAT(client.labels, ElementsAre("0 in 0 for 0"));
  EXPECT_THAT(client.boxes, HasSubstr("receipt"));
  EXPECT_THAT(client.headers, Not(HasSubstr("Touchline-Stream")));
}

TEST_F(streaming, one_that_is_published_whole_after_all_comes_whole) {
  get();
  close_with(0);
  EXPECT_THAT(client.labels, ElementsAre("1 in 0 for 0"));
  EXPECT_THAT(client.boxes, HasSubstr("receipt"));
  EXPECT_EQ(slot().requests, 0);
}

TEST_F(streaming, a_change_shows_in_the_next_part) {
  add_part();
  get();
  edge.sessions.set(session.session, nth(20));
  add_part();
  close_with(3);
  EXPECT_THAT(client.labels, ElementsAre("1 in 0 for 0", "1 in 1 for 0 redrawn", "1 in 1 for 0 redrawn"));
  EXPECT_THAT(client.last_box, HasSubstr("receipt")) << "the sponsor stayed";
}

TEST_F(streaming, two_sponsors_earn_nothing) {
  add_part();
  get();
  edge.sessions.set(session.session, nth(1));
  close_with(2);
  ASSERT_TRUE(client.whole);
  EXPECT_THAT(client.last_box, ::testing::AllOf(HasSubstr("sponsor1"), Not(HasSubstr("receipt"))));
  EXPECT_FALSE(client.on_delivered);
}

TEST_F(streaming, a_part_that_only_repeats_its_bands_is_never_plain) {
  add_part();
  get();
  edge.compositor.cost_ms = 5000;
  add_part();
  close_with(3);
  net.run_s(3);
  EXPECT_THAT(client.labels, ElementsAre("1 in 0 for 0", "1 in 0 for 0", "1 in 0 for 0"));
  EXPECT_THAT(client.last_box, HasSubstr("receipt"));
}

TEST_F(streaming, no_part_shows_choices_without_a_lease) {
  add_part();
  get();
  edge.sessions.replicas_answer = false;
  add_part();
  net.run_s(3);
  EXPECT_EQ(std::ranges::count(client.labels, "1 in 0 for 0"), 1);
  EXPECT_TRUE(client.reset);
  EXPECT_EQ(slot().requests, 0);
}

TEST_F(streaming, it_breaks_off_when_the_session_ends) {
  add_part();
  get();
  edge.sessions.all_ended = true;
  edge.sessions.set(session.session, nth(0));
  add_part();
  EXPECT_TRUE(client.reset);
  EXPECT_EQ(client.labels.size(), 1);
}

TEST_F(streaming, it_breaks_off_when_its_edge_is_cut_off_even_while_the_socket_is_full) {
  client.reads = false;
  add_part();
  get();
  edge.feed.set_state(false, true);
  client.read_on();
  net.world.run_for(50);
  EXPECT_TRUE(client.reset);
  EXPECT_EQ(slot().requests, 0);
}

TEST_F(streaming, fillers_come_ever_less_often_while_the_encoder_stalls_and_the_slot_lasts) {
  add_part();
  get();
  net.world.run_for(1800);
  EXPECT_EQ(client.labels.size(), 1);
  net.world.run_for(700);
  EXPECT_THAT(client.labels, ElementsAre("1 in 0 for 0", "free", "free", "free"));
  net.run_s(40);
  EXPECT_NEAR(std::ranges::count(client.labels, "free"), 43, 2);
  EXPECT_EQ(edge.core.load().state(), load_state::on_time) << "the encoder is late, and not the edge";
  ASSERT_NE(edge.core.context().viewers.find(session.session), nullptr);
  close_with(2);
  EXPECT_EQ(client.labels.back(), "1 in 0 for 0");
  EXPECT_THAT(client.last_box, HasSubstr("receipt"));
}

TEST_F(streaming, a_full_socket_holds_the_next_part_back_and_it_shows_the_newest_choices) {
  client.reads = false;
  add_part();
  get();
  add_part();
  close_with(3);
  edge.sessions.set(session.session, nth(20));
  net.run_s(3);
  EXPECT_EQ(client.labels.size(), 1);
  client.read_on();
  net.world.run_for(100);
  EXPECT_THAT(client.labels, ElementsAre("1 in 0 for 0", "1 in 1 for 0 redrawn", "1 in 1 for 0 redrawn"));
}

TEST_F(streaming, a_client_that_hangs_up_frees_its_place) {
  client.reads = false;
  add_part();
  get();
  EXPECT_EQ(slot().requests, 1);
  client.hang_up();
  net.run_s(2);
  EXPECT_EQ(slot().requests, 0);
}

TEST_F(streaming, a_move_waits_for_the_end_of_the_segment) {
  add_part();
  get();
  slot().moving_to = 0;
  edge.core.segments().redirect_now(slot());
  edge.core.context().viewers.hand_over(slot());  // as a request for its sound would
  close_with(2);
  EXPECT_THAT(client.last_box, HasSubstr("receipt"));
}

TEST_F(streaming, a_redirect_keeps_the_wish_to_stream) {
  get();
  slot().moving_to = 0;
  edge.core.segments().redirect_now(slot());
  EXPECT_THAT(client.headers, HasSubstr("/1.m4s?stream=1&wait="));
}

TEST_F(streaming, it_cannot_be_asked_of_one_part) {
  get(1, "stream=1&part=0");
  EXPECT_EQ(client.status, 400);
}

}  // namespace
}  // namespace touchline::testing
