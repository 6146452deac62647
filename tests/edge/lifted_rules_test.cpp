// A viewer of parts who changes edge in the middle of a segment, just as its blackout is lifted.
#include <gtest/gtest-spi.h>

#include "edge/simulated_cluster.h"
#include "edge/simulated_network.h"
#include "support/ffmpeg.h"

namespace touchline::testing {
namespace {

class lifted_blackout : public ::testing::Test {
 protected:
  lifted_blackout() {
    for (simulated_edge& edge : cluster.edges) {
      edge.feed.in_each_seal.set_init_hash("init");
      edge.feed.in_each_seal.add_parts()->set_size(video.segments[0].size());
      edge.feed.in_each_seal.add_parts()->set_size(video.segments[0].size());
      edge.feed.blobs = [this](std::string_view hash) {
        return share(hash == "init" ? std::string(video.init) : video.segments[0] + video.segments[0]);
      };
    }
    cluster.edges[0].core.context().placement.join(
        simulated_cluster::match, nth(0), [this](const auto& place) {
          token = cluster.edges[0].core.context().signer.token_for(place.value().session);
        });
    cluster.world.run_for(5000);
  }

  void black_out(bool everyone) {
    for (simulated_edge& edge : cluster.edges) {
      feed::match& match = edge.feed.match(simulated_cluster::match);
      match.info.mutable_choices()->mutable_rights()->set_allow(everyone);
      edge.feed.changed(simulated_cluster::match);
    }
  }

  bool is_slate(node_id at, segment_number number, int part) {
    const double before = slates.Value();
    simulated_connection& line = connections.emplace_back();
    line.get(cluster.world, cluster.edges[at], token, number, fmt::format("hops=2&part={}", part));
    cluster.world.run_until([&] { return line.last.has_value(); }, 10'000);
    EXPECT_EQ(line.last.value().status, 200);
    return slates.Value() > before || line.last.value().headers.find("Blackout") != std::string::npos;
  }

  const hls_output video = encode_hls("-f lavfi -i color=s=64x64:r=1:d=2 -c:v libx264");
  simulated_cluster cluster{{.sites = 6, .seed = 1}};
  std::string token;
  std::deque<simulated_connection> connections;
  prometheus::Counter& slates = util::counter("touchline_slates_sent_total",
                                              "Segments sent as slates, to viewers who are blacked out.");
};

TEST_F(lifted_blackout, a_segment_that_began_with_a_slate_ends_with_one_at_any_edge) {
  const segment_number number = cluster.published();
  black_out(true);
  EXPECT_TRUE(is_slate(0, number, 0));
  black_out(false);
  EXPECT_TRUE(is_slate(1, number, 1));

  EXPECT_FALSE(is_slate(1, number + 1, 0));
  EXPECT_FALSE(is_slate(1, number + 1, 1)) << "that edge knows how the segment began";
  EXPECT_FALSE(is_slate(1, number + 2, 0));
  EXPECT_FALSE(is_slate(2, number + 2, 1)) << "the segment began after the blackout";
}

TEST_F(lifted_blackout, known_issue_a_segment_that_began_with_the_match_goes_on_with_it_at_any_edge) {
  const segment_number number = cluster.published();
  black_out(true);
  black_out(false);
  EXPECT_FALSE(is_slate(0, number, 0));
  const bool is_held = is_slate(1, number, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_held), "");
}

}  // namespace
}  // namespace touchline::testing
