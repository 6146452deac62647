// People who watch a simulated_cluster's match with the real player, and what they get.
#pragma once

#include <ostream>
#include <set>

#include "edge/simulated_https.h"
#include "player/viewer.h"

namespace touchline::testing {

class simulated_crowd {
 public:
  struct counts {
    std::uint64_t segments = 0;
    std::uint64_t plain = 0;
    std::uint64_t without_preferences = 0;
    std::uint64_t late = 0;    // beyond the promise
    std::uint64_t behind = 0;  // viewers who, at the end, lack a segment that will be
    std::uint64_t joins_failed = 0;
    std::uint64_t connections = 0;
    std::uint64_t hedges = 0;
    std::uint64_t moves = 0;                // segments that came from another machine than the last
    std::uint64_t first_late = UINT64_MAX;  // of those late or behind, by the order of their admission
    std::uint64_t ads = 0;
    millis longest_ms = 0;
    millis totals_age_ms = 0;  // the most
    double goodput = 0;        // the share of the queue's speed that went on those segments

    friend std::ostream& operator<<(std::ostream& out, const counts& seen) {
      return out << fmt::format(
                 "segments {} plain {} late {} behind {} joins_failed {} connections {} hedges {} moves {} "
                 "longest_ms {} totals_age_ms {} goodput {:.2f}",
                 seen.segments, seen.plain, seen.late, seen.behind, seen.joins_failed, seen.connections,
                 seen.hedges, seen.moves, seen.longest_ms, seen.totals_age_ms, seen.goodput);
    }
  };

  explicit simulated_crowd(cluster_layout layout)
      : servers(layout),
        response_bytes_(static_cast<double>(layout.segment_bytes) + 600),
        clock_(servers.world[servers.outsider()]),
        group_(clock_, std::make_unique<simulated_https>(servers, clock_), "match") {}

  /// What the video of that many viewers takes, with its heads and boxes.
  [[nodiscard]] double mbit_s_for(double viewers) const {
    return viewers * response_bytes_ / segment_period_ms / 125;
  }
  /// That many people come over that span, evenly over the machines. One who is refused keeps trying.
  void join(std::uint32_t people, millis span_ms, player::player_kind kind = player::player_kind::live) {
    network().has_stock_players |= kind == player::player_kind::stock;
    for (std::uint32_t index = 0; index < people; ++index) {
      clock_.after(span_ms * index / people,
                   [this, kind] { people_.emplace_back(*this, people_.size() + 1, kind); });
    }
  }

  void drop_connections() { std::ranges::for_each(people_, &person::lose_connection); }
  void reset_all_connections() { network().reset_all(); }

  // These two name a viewer by the order of admission, and act after its next segment.
  /// It fetches all that it has gone back over, as fast as it can, and is not judged until it has.
  void seek_back(std::size_t viewer, segment_number segments) { audience_.at(viewer)->seeks_back = segments; }
  /// It asks for nothing meanwhile, and goes on from the live edge.
  void pause(std::size_t viewer, millis for_ms) { audience_.at(viewer)->pauses_ms = for_ms; }

  /// What happens in that many seconds.
  counts run_s(millis seconds) {
    seen_ = {};
    for (millis second = 0; second < seconds; ++second) {
      servers.world.run_for(1000);
      for (const simulated_edge& each : servers.edges) {
        for (const admin::shared_session& held : each.core.context().screens.report()) {
          EXPECT_FALSE(members_.contains(held.member())) << "one screen was taken for several";
        }
      }
      if (const auto totals = servers.totals()) {
        seen_.totals_age_ms = std::max(seen_.totals_age_ms, clock_.wall_ms() - totals->complete_as_of_ms);
      }
    }
    seen_.behind = std::ranges::count_if(people_, &person::note_if_late);
    seen_.goodput = mbit_s_for(static_cast<double>(seen_.segments) * 2 / static_cast<double>(seconds)) /
                    servers.queue.mbit_s;
    return seen_;
  }

  simulated_cluster servers;
  std::uint64_t admitted = 0;
  std::uint64_t receipts_confirmed = 0;

 private:
  class person final : player::viewer_observer {
   public:
    person(simulated_crowd& crowd, member_id member, player::player_kind kind)
        : crowd_(crowd),
          member_(member),
          lag_(kind == player::player_kind::stock ? player::stock_lag_segments + 1 : 0),
          player_(crowd.group_, *this, kind) {
      fake_world& world = crowd.servers.world;
      const auto skewed = [&world] { return world.between(0, world.between(0, 5)); };
      const std::string language = "en-" + std::to_string(100 + skewed());
      crowd.members_.insert(crowd.servers.member_of(member));
      player_.join(crowd.servers.token_of(member), {language, "none", "sponsor" + std::to_string(skewed())});
    }

    void lose_connection() { player_.lose_connection(); }
    /// For its next segment.
    [[nodiscard]] millis waited_ms() const {
      return joined_ms_ == 0 || catching_up_ || next_ + lag_ >= crowd_.servers.published()
                 ? 0
                 : crowd_.clock_.now_ms() - std::max(crowd_.servers.published_ms(next_ + lag_), joined_ms_);
    }
    bool note_if_late() {
      const bool late = waited_ms() > promised_ms;
      crowd_.seen_.first_late = std::min(crowd_.seen_.first_late, late ? order_ : UINT64_MAX);
      return late;
    }

    segment_number seeks_back = 0;
    millis pauses_ms = 0;

   private:
    std::string join_origin(unsigned attempt) override {
      return "https://" + std::to_string((member_ + attempt) % crowd_.servers.edges.size());
    }
    void joined(std::string_view /*session*/, std::string_view origin, segment_number next) override {
      order_ = crowd_.admitted++;
      crowd_.audience_.push_back(this);
      joined_ms_ = crowd_.clock_.now_ms();
      next_ = next;
      origin_ = origin;
    }
    void join_failed(int status, std::string_view detail) override {
      EXPECT_FALSE(player::is_final_refusal(status)) << detail;
      ++crowd_.seen_.joins_failed;
    }
    void delivered(const player::delivery& got) override {
      ASSERT_TRUE(got.box && got.parts);
      EXPECT_EQ(got.box->segment, next_);
      counts& seen = crowd_.seen_;
      ++seen.segments;
      seen.plain += got.box->receipt.empty() ? 1 : 0;
      seen.without_preferences += got.box->preferences ? 0 : 1;
      seen.late += note_if_late() ? 1 : 0;
      seen.ads += got.parts->viewer_json.find("\"ads\"") != std::string_view::npos ? 1 : 0;
      seen.moves += std::exchange(origin_, got.origin) != got.origin ? 1 : 0;
      seen.longest_ms = std::max(seen.longest_ms, waited_ms());
      ++next_;
      use_controls();
    }
    void use_controls() {
      const segment_number live = crowd_.servers.published() - std::min(crowd_.servers.published(), lag_);
      if (seeks_back > 0) {
        catching_up_ = true;
        next_ -= std::min(next_, std::exchange(seeks_back, 0));
        player_.return_to_live(next_);
      } else if (pauses_ms > 0) {
        next_ = live + static_cast<segment_number>(pauses_ms / segment_period_ms);
        player_.return_to_live(next_);
        joined_ms_ = crowd_.clock_.now_ms() + pauses_ms;
        player_.stall(std::exchange(pauses_ms, 0), false);
      }
      catching_up_ = catching_up_ && next_ < live;
    }
    void undelivered(segment_number /*number*/, int status, std::string_view /*origin*/) override {
      EXPECT_FALSE(player::is_final_refusal(status)) << status;
    }
    void confirmed(segment_number /*number*/) override { ++crowd_.receipts_confirmed; }
    void connecting() override { ++crowd_.seen_.connections; }
    void hedged(std::string_view /*origin*/) override { ++crowd_.seen_.hedges; }

    simulated_crowd& crowd_;
    member_id member_;
    segment_number lag_;  // behind the newest, with the period between two polls
    player::viewer player_;
    std::string origin_;
    millis joined_ms_ = 0;
    segment_number next_ = 0;
    bool catching_up_ = false;
    std::uint64_t order_ = 0;
  };

  simulated_https& network() { return dynamic_cast<simulated_https&>(group_.network()); }

  double response_bytes_;
  util::scheduler& clock_;
  player::viewer_group group_;
  std::deque<person> people_;
  std::vector<person*> audience_;
  std::set<member_id> members_;
  counts seen_;
};

}  // namespace touchline::testing
