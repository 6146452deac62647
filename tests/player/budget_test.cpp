// What viewers cost the network when it fails them, on a simulated clock.
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "player/viewer.h"
#include "support/fake_world.h"
#include "support/seeded_randomness.h"

namespace touchline::player {
namespace {

enum class edge_mood : std::uint8_t { serves, killed, silent, refuses, breaks_after_one };

constexpr millis modelled_round_trip_ms = 40;
constexpr millis latest_segment_ms = 2300;
/// One in 8 s, and one token that was in hand as the 160 s began.
constexpr double max_dials_a_second = 21.0 / 160;

/// Nine edges, named a to i, which have segment n from 2n s on. Their standbys raise no alarm.
struct modelled_edges {
  util::scheduler& clock;
  millis began_ms = clock.now_ms();
  std::map<char, edge_mood> moods;
  millis handshake_ms = 2 * modelled_round_trip_ms;
  int dials = 0;
  int handshakes = 0;  // for segments, at edges that are there to make them

  void set_all(edge_mood mood) {
    for (char edge = 'a'; edge <= 'i'; ++edge) {
      moods[edge] = mood;
    }
  }
  [[nodiscard]] millis published_ms(segment_number number) const {
    return began_ms + (number * segment_period_ms);
  }
};

class modelled_connection final : public edge_connection {
 public:
  modelled_connection(modelled_edges& edges, std::string origin)
      : edges_(edges), origin_(std::move(origin)), poll_(edges.clock) {}

  void send(const http::client_request& request, http::http_connection::callback done) override {
    const millis now_ms = edges_.clock.now_ms();
    const std::string name(request.target.substr(request.target.rfind('/') + 1));
    const bool is_segment = absl::StrContains(name, ".m4s");
    const bool dials = !std::exchange(open_, true);
    edges_.dials += dials ? 1 : 0;
    edges_.handshakes +=
        dials && is_segment && mood() != edge_mood::killed && mood() != edge_mood::silent ? 1 : 0;
    served_ = served_ && !dials;
    done_ = std::move(done);
    input_ms_ = 0;
    timeout_ms_ = now_ms + request.timeout_ms;
    reset_ms_ = now_ms + modelled_round_trip_ms;
    reached_ms_ = reset_ms_ + (dials ? edges_.handshake_ms : 0);
    const std::size_t wait = name.find("wait=");
    held_ms_ = reached_ms_ + (wait == std::string::npos ? 0 : std::stol(name.substr(wait + 5)));
    ready_ms_ = is_segment ? edges_.published_ms(std::stoul(name)) : INT64_MAX;
    poll_.every(10, [this] { look(); });
  }
  void ignore_answer() override { done_ = nullptr; }
  void pause_reading(bool /*paused*/) override {}
  [[nodiscard]] const std::string& origin() const override { return origin_; }
  [[nodiscard]] bool is_open() const override { return open_; }
  [[nodiscard]] bool busy() const override { return poll_.pending(); }
  [[nodiscard]] millis sent_wall_ms() const override { return 0; }
  [[nodiscard]] millis first_input_ms() const override { return input_ms_; }
  [[nodiscard]] millis last_input_ms() const override { return input_ms_; }

 private:
  [[nodiscard]] edge_mood mood() const { return edges_.moods[origin_.back()]; }

  void look() {
    const millis now_ms = edges_.clock.now_ms();
    const bool breaks = mood() == edge_mood::killed || (mood() == edge_mood::breaks_after_one && served_);
    if (now_ms >= timeout_ms_ || (breaks && now_ms >= reset_ms_)) {
      finish(0);
    } else if (now_ms < reached_ms_ || mood() == edge_mood::silent) {
      return;
    } else if (mood() == edge_mood::refuses) {
      finish(503);
    } else if (now_ms >= std::min(ready_ms_, held_ms_)) {
      finish(now_ms >= ready_ms_ ? 200 : 204);
    }
  }
  void finish(int status) {
    poll_.stop();
    open_ = served_ = status != 0;
    input_ms_ = open_ ? edges_.clock.now_ms() : 0;
    if (const auto done = std::exchange(done_, nullptr)) {
      done({.status = status});
    }
  }

  modelled_edges& edges_;
  std::string origin_;
  util::timer poll_;
  http::http_connection::callback done_;
  millis timeout_ms_ = 0;
  millis reset_ms_ = 0;
  millis reached_ms_ = 0;
  millis held_ms_ = 0;
  millis ready_ms_ = 0;
  millis input_ms_ = 0;
  bool open_ = false;
  bool served_ = false;
};

struct modelled_network final : edge_network {
  explicit modelled_network(modelled_edges& of) : edges(of) {}

  std::unique_ptr<edge_connection> connect(std::string origin, const http::http_client_options& /*options*/,
                                           millis /*round_trip_ms*/) override {
    return std::make_unique<modelled_connection>(edges, std::move(origin));
  }
  void send(std::string_view origin, const http::client_request& request,
            http::http_connection::callback done) override {
    lone.emplace_back(edges, std::string(origin)).send(request, std::move(done));
  }

  modelled_edges& edges;
  std::deque<modelled_connection> lone;
};

/// Twenty viewers of edge a, who have watched for ten seconds.
struct watching_crowd : viewer_observer {
  static constexpr int size = 20;

  watching_crowd() {
    std::vector<std::string> urls;
    for (char edge = 'a'; edge <= 'i'; ++edge) {
      urls.push_back(fmt::format("http://{}/v1/s/T", edge));
    }
    while (viewers.size() < size) {
      viewers.emplace_back(group, *this, player_kind::live).attach(urls, 0);
    }
    world.run_for(10'500);
    edges.dials = edges.handshakes = 0;
  }

  std::string join_origin(unsigned attempt) override {
    return fmt::format("http://{:c}", 'a' + (attempt % 9));
  }
  void joined(std::string_view /*session*/, std::string_view /*origin*/, segment_number /*next*/) override {}
  void join_failed(int /*status*/, std::string_view /*detail*/) override {}
  void undelivered(segment_number /*number*/, int /*status*/, std::string_view /*origin*/) override {}
  void delivered(const delivery& got) override {
    ++deliveries[got.number];
    longest_ms = std::max(longest_ms, world[0].now_ms() - edges.published_ms(got.number));
  }

  /// For each viewer, once a fault has lasted for a minute.
  double dials_a_second() {
    world.run_for(60'000);
    edges.dials = 0;
    world.run_for(160'000);
    return edges.dials / 160.0 / size;
  }

  touchline::testing::seeded_randomness randomness{1};
  touchline::testing::fake_world world{1};
  modelled_edges edges{world[0]};
  viewer_group group{world[0], std::make_unique<modelled_network>(edges), "final"};
  std::deque<viewer> viewers;
  std::map<segment_number, int> deliveries;
  millis longest_ms = 0;
};

struct LongFault : ::testing::TestWithParam<edge_mood>, watching_crowd {};

TEST_P(LongFault, CostsADialInEightSecondsAndIsOverWithinTenOfItsEnd) {
  edges.set_all(GetParam());
  const double rate = dials_a_second();
  RecordProperty("dials_a_second", fmt::format("{:.3f}", rate));
  EXPECT_LE(rate, max_dials_a_second);
  deliveries.clear();
  edges.set_all(edge_mood::serves);
  constexpr millis catching_up_ms = 125 * modelled_round_trip_ms;
  world.run_for(10'000 + catching_up_ms);
  EXPECT_EQ(deliveries[122], size) << "the newest segment";
}

TEST_P(LongFault, CostsNoMoreWithReceiptsAndChangesToSend) {
  edges.set_all(GetParam());
  for (viewer& each : viewers) {
    each.session().keep_receipt(5, "R5", "a");
    each.session().post_acks();
    each.session().change_preferences({}, false, [](std::uint64_t) {});
  }
  const double rate = dials_a_second();
  RecordProperty("dials_a_second", fmt::format("{:.3f}", rate));
  EXPECT_LE(rate, max_dials_a_second);
}

TEST_P(LongFault, CostsNoMoreOfThoseWhoAreJoining) {
  edges.set_all(GetParam());
  for (int index = 0; index < size; ++index) {
    viewers[index].leave(false);
    viewers.emplace_back(group, *this, player_kind::live).join("token", {});
  }
  const double rate = dials_a_second();
  RecordProperty("dials_a_second", fmt::format("{:.3f}", rate));
  EXPECT_LE(rate, max_dials_a_second);
}

INSTANTIATE_TEST_SUITE_P(AtEveryEdge, LongFault,
                         ::testing::Values(edge_mood::killed, edge_mood::silent, edge_mood::refuses,
                                           edge_mood::breaks_after_one));

TEST(TwoLostSites, LeaveNobodyLateAtAnyMomentOfThePeriod) {
  for (const edge_mood own : {edge_mood::killed, edge_mood::silent, edge_mood::refuses}) {
    for (const edge_mood fallback : {edge_mood::killed, edge_mood::silent, edge_mood::refuses}) {
      for (millis phase_ms = 0; phase_ms < segment_period_ms; phase_ms += 250) {
        SCOPED_TRACE(fmt::format("{} {} {}", static_cast<int>(own), static_cast<int>(fallback), phase_ms));
        watching_crowd crowd;
        crowd.world.run_for(phase_ms);
        crowd.edges.moods = {{'a', own}, {'b', fallback}};
        crowd.world.run_for(8000);
        EXPECT_LT(crowd.longest_ms, latest_segment_ms);
        EXPECT_EQ(crowd.deliveries[8], watching_crowd::size);
      }
    }
  }
}

TEST(TwoLostSites, CostADisplacedViewerOneHandshakeThoughHandshakesQueue) {
  for (const edge_mood own : {edge_mood::killed, edge_mood::silent}) {
    watching_crowd crowd;
    crowd.edges.handshake_ms = 700;
    crowd.edges.moods = {{'a', own}, {'b', edge_mood::killed}};
    crowd.world.run_for(3400);
    EXPECT_EQ(crowd.deliveries[6], watching_crowd::size);
    EXPECT_EQ(crowd.edges.handshakes, watching_crowd::size);
  }
}

}  // namespace
}  // namespace touchline::player
