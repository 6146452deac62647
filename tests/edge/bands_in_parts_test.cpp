// What a viewer gets who takes a match in parts, with the overlay in the picture.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

struct bands_in_parts : ::testing::Test {
  bands_in_parts() {
    edge.feed.match(1).info.mutable_choices()->set_pixels(true);
    for (int count = 0; count < 3; ++count) {
      close_with(5);
    }
    edge.core.context().placement.join(1, nth(0),
                                       [this](const auto& place) { session = place.value().session; });
    net.world.run_for(100);
  }

  /// Five were declared.
  void close_with(int parts) {
    feed::held_seal held{.arrived_local_ms = net.world.now_ms()};
    held.sealed.set_number(edge.feed.match(1).next());
    held.sealed.set_duration_ms(segment_period_ms);
    held.sealed.set_planned_parts(5);
    while (held.sealed.parts_size() < parts) {
      held.sealed.add_parts()->set_duration_ms(400);
    }
    edge.feed.match(1).seals.push_back(std::make_shared<feed::held_seal>(held));
  }
  void open_with(int parts) {
    close_with(parts);
    edge.feed.match(1).open = edge.feed.match(1).seals.back();
    edge.feed.match(1).seals.pop_back();
  }

  std::optional<simulated_connection::answer> get(segment_number number, const std::string& query) {
    connection.get(net.world, edge, net.signer.token_for(session), number, query);
    net.world.run_until([this] { return connection.last.has_value(); }, 3000);
    return connection.last;
  }
  simulated_connection::answer part(segment_number number, int index) {
    return get(number, fmt::format("part={}", index)).value();
  }
  [[nodiscard]] std::string previous(impression earned) const {
    std::string text = fmt::format(R"("previous":{{"segment":{},"receipt":")", earned.segment);
    net.signer.append_receipt(text, session.session, earned);
    return text + "\"}";
  }

  simulated_network net{{.machines = 1}};
  simulated_edge& edge = net.edges.front();
  session_claims session;
  simulated_connection connection;
};

TEST_F(bands_in_parts, the_receipt_is_only_for_a_sponsor_that_the_first_part_showed) {
  EXPECT_THAT(part(0, 4).viewer_box, Not(HasSubstr("receipt"))) << "another machine sent the first";
  part(1, 0);
  edge.sessions.set(session.session, nth(1));
  EXPECT_THAT(part(1, 4).viewer_box, ::testing::AllOf(HasSubstr("sponsor1"), Not(HasSubstr("receipt"))));
  EXPECT_THAT(part(2, 0).viewer_box, Not(HasSubstr("receipt")));
  EXPECT_THAT(part(2, 4).viewer_box, HasSubstr("receipt"));
}

TEST_F(bands_in_parts, known_issue_a_segment_that_another_machine_began_earns_nothing) {
  part(1, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(part(1, 4).viewer_box, HasSubstr("receipt")), "");
}

TEST_F(bands_in_parts, a_change_redraws_them_in_the_rest_of_its_segment) {
  EXPECT_EQ(part(1, 0).label, "1 in 0 for 0");
  EXPECT_EQ(part(1, 1).label, "1 in 0 for 0");
  edge.sessions.set(session.session, nth(20));
  for (const int index : {2, 2, 3, 4}) {
    EXPECT_EQ(part(1, index).label, "1 in 1 for 0 redrawn");
  }
  EXPECT_THAT(part(1, 4).viewer_box, HasSubstr("receipt")) << "the sponsor stayed";
  EXPECT_EQ(part(2, 0).label, "2 in 1 for 0");
  EXPECT_EQ(part(2, 1).label, "2 in 1 for 0");
}

TEST_F(bands_in_parts, they_are_redrawn_after_a_part_that_another_machine_sent) {
  EXPECT_EQ(part(1, 2).label, "1 in 0 for 0 redrawn");
  part(2, 0);
  EXPECT_EQ(part(2, 2).label, "2 in 0 for 0 redrawn");
}

TEST_F(bands_in_parts, a_plain_part_takes_the_sponsor_out_of_the_picture_and_the_bill) {
  part(2, 0);
  edge.compositor.failing = {nth(0)};
  EXPECT_EQ(part(2, 1).label, "plain redrawn");
  edge.compositor.failing.clear();
  EXPECT_EQ(part(2, 2).label, "2 in 0 for 0 redrawn");
  EXPECT_THAT(part(2, 4).viewer_box, Not(HasSubstr("receipt")));
}

TEST_F(bands_in_parts, a_segment_that_ends_early_earns_with_the_start_of_the_next) {
  open_with(2);
  EXPECT_THAT(part(3, 0).viewer_box, Not(HasSubstr("receipt")));
  EXPECT_THAT(part(3, 1).viewer_box, Not(HasSubstr("receipt")));
  close_with(2);
  close_with(5);
  close_with(5);
  for (const char* query : {"", "part=0", "part=0"}) {
    EXPECT_THAT(get(4, query).value().viewer_box, HasSubstr(previous({3, 0, 0})));
  }
  for (int index = 1; index < 6; ++index) {
    EXPECT_THAT(part(4 + (index / 5), index % 5).viewer_box, Not(HasSubstr("previous")));
  }
}

TEST_F(bands_in_parts, a_short_last_segment_earns_for_the_sponsor_that_was_watched) {
  open_with(1);
  part(3, 0);
  close_with(1);
  edge.feed.end(1);
  edge.sessions.set(session.session, nth(1));
  std::string receipt;
  net.signer.append_receipt(receipt, session.session, {3, 0, 0});
  EXPECT_THAT(part(3, 0).viewer_box, HasSubstr(receipt));
  EXPECT_THAT(part(3, 0).viewer_box, HasSubstr(receipt)) << "the first answer may have been lost";
}

TEST_F(bands_in_parts, it_earns_nothing_without_its_last_part_or_with_two_sponsors) {
  open_with(2);
  part(3, 0);
  part(3, 1);
  close_with(3);
  open_with(2);
  EXPECT_THAT(part(4, 0).viewer_box, Not(HasSubstr("receipt")));
  edge.sessions.set(session.session, nth(1));
  part(4, 1);
  close_with(2);
  close_with(5);
  EXPECT_THAT(part(5, 0).viewer_box, Not(HasSubstr("receipt")));
}

TEST_F(bands_in_parts, nothing_counts_before_the_sessions_first_receipt) {
  session.first_receipt = 4;
  open_with(1);
  EXPECT_FALSE(part(3, 0).counts_as_delivered);
  close_with(1);
  close_with(5);
  EXPECT_THAT(part(4, 0).viewer_box, Not(HasSubstr("receipt")));
  EXPECT_TRUE(part(4, 0).counts_as_delivered);
}

TEST_F(bands_in_parts, a_hinted_part_is_refused_only_once_a_reload_would_withdraw_the_hint) {
  close_with(2);
  auto with_init = std::make_shared<feed::held_seal>(*edge.feed.match(1).seals.back());
  with_init->sealed.set_init_hash("init");
  edge.feed.match(1).seals.back() = with_init;
  EXPECT_EQ(get(3, "part=2&wait=1000").value().status, 404) << "such a player follows no hints";
  EXPECT_EQ(part(3, 3).status, 404) << "it was never hinted";
  EXPECT_FALSE(get(3, "part=2"));
  edge.feed.publish_part(1);
  net.world.run_for(100);
  EXPECT_EQ(connection.last.value().status, 404);
}

}  // namespace
}  // namespace touchline::testing
