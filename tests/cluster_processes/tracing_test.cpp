// From a mark to its member, as the operator goes about it.
#include <gmock/gmock.h>

#include "pixels/real_video.h"
#include "support/program.h"
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;
using util::json;

/// With the viewer's own overlay, from the first of the session's URLs that has it.
std::string fetch(const json& joined, segment_number number) {
  answer got;
  std::size_t turn = 0;
  EXPECT_TRUE(eventually([&, urls = joined.at("urls").get<std::vector<std::string>>()] {
    got = http("GET", fmt::format("{}/{}.m4s", urls[turn++ % urls.size()], number));
    return got.body.find(R"("plain":false)") != std::string::npos;
  }));
  return got.body;
}

TEST(tracing, names_the_session_of_a_clip_that_is_long_enough_and_then_its_member_until_they_are_erased) {
  running_cluster cluster(3, 1);
  cluster.create_match("other");
  cluster.create_match(
      "final", R"({"languages":["en"],"stats":["score"],"sponsors":["aurora"],"compositor":"pixels"})");
  const hls_output base = encode_hls(pixels::moving_picture(2, 40) + " " + pixels::base_arguments(360));
  ASSERT_EQ(
      cluster.ask_origins("PUT", "/v1/matches/final/init", cluster.file().publisher_token, base.init).status,
      201);
  EXPECT_THAT(run_program({"mark", "other", "--cluster", cluster.dir()}).output, HasSubstr("pixels"));
  ASSERT_EQ(run_program({"mark", "final", "--for", "36", "--cluster", cluster.dir()}).status, 0);
  const json pirate = cluster.join("s0-m0", "final");
  const json innocent = cluster.join("s0-m0", "final");
  const std::string session = pirate.at("session");
  std::string clip = pixels::composite_init(base.init);
  const auto trace = [&] {
    util::write_file(cluster.dir() / "clip.mp4", clip);
    return run_program({"trace", cluster.dir() / "clip.mp4", "--cluster", cluster.dir()});
  };
  const auto member = [&] {
    return cluster.operate("origin0", "/v1/matches/final/sessions/" + session).json().value("member", "");
  };

  const millis start_ms = wall_ms() - 40'000;
  for (segment_number number = 0; number < 20; ++number) {
    cluster.publish_segment("final", number, base.segments.at(number),
                            start_ms + (number * segment_period_ms));
    clip += fetch(pirate, number);
    fetch(innocent, number);
    if (number == 9) {
      ASSERT_TRUE(eventually([&] { return !member().empty(); }));
      EXPECT_TRUE(eventually([&] { return trace().output.find("too little") != std::string::npos; }));
      cluster.kill(cluster.node_at(pirate.at("urls").at(0).get<std::string>()));
    }
  }
  const std::string id = member();
  EXPECT_THAT(trace().output, AllOf(HasSubstr(session), HasSubstr("18 of 18"), HasSubstr("--member-id " + id),
                                    Not(HasSubstr(innocent.at("session").get<std::string>()))));

  const auto ask = [&](const std::string& action) {
    return cluster
        .ask_origins("POST", "/v1/matches/final/members/" + action, cluster.file().operator_token,
                     util::dump({{"id", id}}))
        .json();
  };
  EXPECT_EQ(ask("find").at("sessions"),
            json::array({{{"session", session}, {"member", id}, {"language", "en"}, {"ended", false}}}));
  ASSERT_EQ(ask("erase").at("erased"), true);
  EXPECT_EQ(member(), "");
  EXPECT_TRUE(ask("find").at("sessions").empty());
}

}  // namespace
}  // namespace touchline::testing
