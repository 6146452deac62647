// With the overlay in the picture, a segment's first part settles what its later parts show.
#include <gmock/gmock.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

struct bands_in_parts : ::testing::Test {
  bands_in_parts() {
    edge.feed.match(1).info.mutable_choices()->set_pixels(true);
    for (segment_number number = 0; number < 3; ++number) {
      edge.feed.publish(1);
      auto held = std::make_shared<feed::held_seal>(*edge.feed.match(1).seals.back());
      held->sealed.set_planned_parts(5);
      while (held->sealed.parts_size() < 5) {
        held->sealed.add_parts()->set_duration_ms(400);
      }
      edge.feed.match(1).seals.back() = held;
    }
    edge.core.context().placement.join(1, nth(0),
                                       [this](const auto& place) { session = place.value().session; });
    net.world.run_for(100);
  }

  simulated_connection::answer part(segment_number number, int index) {
    connection.get(net.world, edge, net.signer.token_for(session), number, fmt::format("part={}", index));
    net.world.run_until([this] { return connection.last.has_value(); }, 3000);
    return connection.last.value();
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

TEST_F(bands_in_parts, a_first_part_needs_a_lease_that_covers_the_bands_until_the_last) {
  part(1, 0);
  edge.sessions.leases_end_ms = net.world.now_ms() + 550;
  EXPECT_EQ(part(1, 1).status, 200);
  EXPECT_TRUE(edge.sessions.leases_end_ms) << "a later part needs no more than any segment";
  EXPECT_EQ(part(2, 0).label, fake_compositor::label(2, nth(0)));
  EXPECT_FALSE(edge.sessions.leases_end_ms) << "the lease was renewed first";
}

}  // namespace
}  // namespace touchline::testing
