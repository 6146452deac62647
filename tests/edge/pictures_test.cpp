// Which base a viewer is sent, and what it earns, in a match with a choice of picture.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "edge/simulated_network.h"
#include "media/box_writer.h"
#include "pixels/further_bases.h"
#include "render/base_choice.h"

namespace touchline::testing {
namespace {

struct choice_of_picture : ::testing::Test {
  choice_of_picture() {
    model::catalogue& choices = *edge.feed.match(1).info.mutable_choices();
    choices.set_pixels(true);
    for (const std::uint32_t each : {0, 1, 2}) {
      choices.add_pictures(each);
    }
    edge.feed.blobs = [this](std::string_view hash) { return hash == "clean" ? held_clean : usual; };
    edge.feed.base = share("clean");  // what a fetch gives
    listed().set_kind(model::clean_base);
    listed().set_hash("clean");
    edge.feed.publish(1);
    edge.core.context().placement.join(1, nth(0),
                                       [this](const auto& place) { session = place.value().session; });
    net.world.run_for(100);
  }

  model::further_base& listed() {
    auto& all = *edge.feed.in_each_seal.mutable_further_bases();
    return all.empty() ? *all.Add() : all[0];
  }
  void choose(picture_choice picture) { edge.sessions.set(session.session, {.picture = picture}); }

  void ask(segment_number number, const std::string& query = "") {
    connection.get(net.world, edge, net.signer.token_for(session), number, query);
  }
  /// The base, and whether it earns.
  std::string answer() {
    net.world.run_until([this] { return connection.last.has_value(); }, 3000);
    const auto& got = connection.last.value();
    const std::string base = got.video && got.video->ends_with("clean") ? "clean" : "cards";
    return got.status != 200 ? std::to_string(got.status)
                             : base + (got.viewer_box.find("receipt") != std::string::npos ? " earns" : "");
  }
  /// Its request is held, so the edge has to guess its picture from the seal before.
  std::string next_segment() {
    ask(edge.feed.match(1).next());
    net.world.run_for(500);
    edge.feed.publish(1);
    return answer();
  }

  simulated_network net{{.machines = 1}};
  simulated_edge& edge = net.edges.front();
  session_claims session;
  simulated_connection connection;
  shared_bytes usual = share("usual");
  shared_bytes held_clean = share("clean");
};

TEST_F(choice_of_picture, cards_come_and_go_with_the_seal_and_only_they_earn) {
  choose(picture_choice::moments);
  EXPECT_EQ(next_segment(), "clean");
  edge.feed.in_each_seal.set_moment(true);
  EXPECT_EQ(next_segment(), "cards earns");
  edge.feed.in_each_seal.set_moment(false);
  EXPECT_EQ(next_segment(), "clean");
  edge.feed.in_each_seal.clear_further_bases();
  EXPECT_EQ(next_segment(), "cards earns") << "an encoder that sends one base has taken over";
  choose(picture_choice::clean);
  EXPECT_EQ(next_segment(), "cards");
}

TEST_F(choice_of_picture, a_late_clean_base_costs_its_viewers_a_short_wait_and_then_the_cards_come) {
  choose(picture_choice::clean);
  held_clean = nullptr;
  edge.feed.fetch_ms = 100;
  EXPECT_EQ(next_segment(), "clean");
  edge.feed.fetch_ms = 900;
  const millis sealed_ms = net.world.now_ms() + 500;
  EXPECT_EQ(next_segment(), "cards");
  EXPECT_LT(connection.last.value().last_byte_ms - sealed_ms, render::further_base_wait_ms + 100);
  choose(picture_choice::cards);
  const millis next_sealed_ms = net.world.now_ms() + 500;
  EXPECT_EQ(next_segment(), "cards earns");
  EXPECT_LT(connection.last.value().last_byte_ms - next_sealed_ms, 100) << "the others do not wait for it";
}

TEST_F(choice_of_picture, a_segments_first_part_decides_for_the_rest) {
  std::string part;
  media::append_box(part, "mdat", [&part] { part += "usual"; });
  pixels::attach_base(part, model::clean_base, "clean");
  usual = share(part + part);
  listed().clear_hash();
  edge.feed.in_each_seal.set_planned_parts(2);
  for (int count = 0; count < 2; ++count) {
    edge.feed.in_each_seal.add_parts()->set_size(part.size());
  }
  const auto parts = [this](picture_choice first, picture_choice then) {
    edge.feed.publish(1);
    choose(first);
    ask(edge.feed.match(1).next() - 1, "part=0");
    const std::string begun = answer();
    choose(then);
    ask(edge.feed.match(1).next() - 1, "part=1");
    return begun + ", " + answer();
  };
  EXPECT_EQ(parts(picture_choice::clean, picture_choice::cards), "clean, clean");
  EXPECT_EQ(parts(picture_choice::cards, picture_choice::clean), "cards, cards");
  EXPECT_EQ(parts(picture_choice::cards, picture_choice::cards), "cards, cards earns");
  EXPECT_THAT(*connection.last.value().video, ::testing::Not(::testing::HasSubstr("clean")));

  // A known issue: another machine sent the first part, with the cards, just before the viewer's change.
  edge.feed.publish(1);
  choose(picture_choice::clean);
  ask(edge.feed.match(1).next() - 1, "part=1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer(), "cards"), "");
}

}  // namespace
}  // namespace touchline::testing
