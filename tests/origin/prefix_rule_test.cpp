// An event feed and an encoder publish at once to random origins, through random faults. Every seal is then
// judged against the rule as it is written. A seed replays a failure.
#include "origin/unmarked_figures.h"
#include "overlay/match/match_tracker.h"
#include "overlay/match/timed_figures.h"
#include "three_origins.h"

namespace touchline::origin {
namespace {

constexpr segment_number segments = 25;
constexpr std::uint64_t events = 300;
constexpr millis spacing_ms = 100;
constexpr millis hedge_ms = 150;

/// What is left must come from the events alone.
std::string untimed(const std::string& figures) {
  overlay::match_state state;
  EXPECT_TRUE(state.ParseFromString(figures));
  state.clear_tracking();
  state.clear_banners();
  state.clear_banner_since_ms();
  return state.SerializeAsString();
}

class match_day {
 public:
  match_day(std::uint64_t seed, const origin_layout& layout) : rig_(seed, layout) {
    world().network = {.loss = 0.1, .duplication = 0.05, .jitter_ms = 20, .reorder = true};
    rig_.spread_out();
    for (std::uint64_t seq = 1; seq <= events; ++seq) {
      // Stamps tie, go backwards, and fall exactly on own times.
      const auto nominal_ms = static_cast<millis>(seq * segments * spacing_ms / events);
      stamps_.push_back((nominal_ms + world().between(-200, 60)) / 20 * 20 + 1000);
      lines_.push_back(fmt::format(R"({{"seq":{},"time":{},"type":"{}","team":"home","pad":"{}"}})", seq,
                                   stamps_.back(), world().chance(0.1) ? "goal" : "note",
                                   std::string(world().chance(0.02) ? 40'000 : 0, 'x')) +
                       "\n");
    }
  }

  void play() {
    for (millis spent_ms = 0; confirmed_segments_ < segments && spent_ms < 600'000; spent_ms += 5) {
      if (world().chance(rig_.layout.rtt_ms == 0 ? 0.03 : 0.005)) {
        change_faults();
      }
      drive_events();
      drive_video();
      world().run_for(5);
    }
    heal();
    world().run_for(3000);
  }

  void judge() {
    ASSERT_EQ(confirmed_segments_, segments);
    overlay::match_tracker model;
    std::string figures;
    for (segment_number number = 0; number < segments; ++number) {
      const model::seal sealed = rig_.seal(0, number);
      const std::uint64_t before = model.feed_seq();
      ASSERT_GE(sealed.feed_seq(), before);
      ASSERT_GE(sealed.feed_seq(), allowed(number, confirmed_at_first_put_.at(number)));
      ASSERT_LE(sealed.feed_seq(), allowed(number, events));
      while (model.feed_seq() < sealed.feed_seq()) {
        model.apply(overlay::parse_events(lines_.at(model.feed_seq())).events.front());
      }
      figures = overlay::timed_figures(model.figures(before), sealed.time_ms(), figures, before);
      ASSERT_EQ(unmarked_figures(sealed), figures);
      ASSERT_EQ(untimed(unmarked_figures(sealed)), model.figures(before));
      for (node_id id = 0; id < rig_.machines.size(); ++id) {
        ASSERT_EQ(rig_.seal(id, number).SerializeAsString(), sealed.SerializeAsString());
        ASSERT_EQ(rig_.read(id, sealed.base_hash()), std::to_string(number));
      }
    }
  }

 private:
  struct attempts {
    std::vector<three_origins::pending> open;
    millis last_ms = 0;
  };

  testing::fake_world& world() { return rig_.world; }
  node_id any_origin() { return static_cast<node_id>(world().between(0, std::ssize(rig_.machines) - 1)); }
  static millis own_time_ms(segment_number number) { return 1000 + number * spacing_ms; }

  [[nodiscard]] std::uint64_t allowed(segment_number number, std::uint64_t feed_length) const {
    std::uint64_t prefix = 0;
    while (prefix < feed_length && stamps_[prefix] <= own_time_ms(number)) {
      ++prefix;
    }
    return prefix;
  }

  /// A publisher that is always right must never be refused.
  static bool confirmed(attempts& made) {
    const bool any = std::ranges::any_of(made.open, [](const three_origins::pending& result) {
      EXPECT_TRUE(!*result || (*result)->status < 300 || (*result)->status == 503) << (*result)->text;
      return *result && (*result)->status < 300;
    });
    if (any) {
      made.open.clear();
    }
    return any;
  }

  void attempt(attempts& made, const std::function<submission(publish_queue&)>& request) {
    const auto id = any_origin();
    if (!world()[id].killed() && !world()[id].paused() &&
        (made.open.empty() || world().now_ms() - made.last_ms >= hedge_ms)) {
      made.last_ms = world().now_ms();
      made.open.push_back(rig_.send(id, request(rig_.at(id))));
    }
  }

  void drive_events() {
    if (confirmed(posts_)) {
      confirmed_events_ = sent_events_;
    }
    if (posts_.open.empty()) {
      sent_events_ = std::min(events, confirmed_events_ + static_cast<std::uint64_t>(world().between(1, 12)));
    }
    attempt(posts_, [this](publish_queue& at) {
      std::string body;
      for (std::uint64_t place = confirmed_events_ - confirmed_events_ % 3; place < sent_events_; ++place) {
        body += lines_[place];
      }
      return post_events(at, "final", body);
    });
  }

  void drive_video() {
    confirmed_segments_ += confirmed(puts_) ? 1 : 0;
    if (confirmed_segments_ < segments && world().chance(0.5)) {
      attempt(puts_, [this](publish_queue& at) {
        const segment_number number = confirmed_segments_;
        confirmed_at_first_put_.emplace(number, confirmed_events_);
        return put_segment(at, "final", number, own_time_ms(number), std::to_string(number));
      });
    }
  }

  void heal() {
    world().heal();
    for (node_id id = 0; id < rig_.machines.size(); ++id) {
      if (world()[id].killed()) {
        rig_.start(id);
      }
      world()[id].resume();
      rig_.etcd(id).reachable = true;
      rig_.etcd(id).loses_answers = false;
    }
  }

  void change_faults() {
    heal();
    const auto id = any_origin();
    const std::vector<node_id> region = rig_.region_of(id);
    rig_.etcd(id).one_way_ms = world().between(1, 25) + rig_.etcd_distance_ms(id);
    rig_.etcd(id).runs_twice = world().chance(0.3);
    const bool may_wipe = !wiped_;
    const std::array<std::function<void(node_id)>, 6> faults{
        [&](node_id each) { rig_.kill(each); },
        [&](node_id each) {
          wiped_ = true;
          may_wipe ? rig_.wipe(each) : rig_.kill(each);
        },
        [&](node_id each) { world()[each].pause(); },
        [&](node_id) { world().isolate(region); },
        [&](node_id each) { rig_.etcd(each).reachable = false; },
        [&](node_id each) { rig_.etcd(each).loses_answers = true; }};
    std::ranges::for_each(region, faults.at(world().random() % faults.size()));
  }

  three_origins rig_;
  std::vector<millis> stamps_;
  std::vector<std::string> lines_;
  attempts posts_;
  attempts puts_;
  std::uint64_t sent_events_ = 0;
  std::uint64_t confirmed_events_ = 0;
  segment_number confirmed_segments_ = 0;
  std::map<segment_number, std::uint64_t> confirmed_at_first_put_;
  bool wiped_ = false;
};

void play_seeds(std::uint64_t seeds, const origin_layout& layout) {
  for (std::uint64_t seed = 1; seed <= seeds && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    match_day day(seed, layout);
    day.play();
    day.judge();
  }
}

TEST(PrefixRule, HoldsThroughFaultsOnEverySeed) {
  play_seeds(200, {});
}

TEST(PrefixRule, HoldsAsWholeRegionsFail) {
  play_seeds(15, {{"eu", "us", "asia"}, 150});
  play_seeds(15, {{"eu", "eu", "us", "us", "asia"}, 150});
}

}  // namespace
}  // namespace touchline::origin
