#include "many_edges/audience.h"

#include "cluster/map_view.h"
#include "many_edges/player_network.h"
#include "model/tunables.h"
#include "player/viewer.h"
#include "rehearsal/scenario/rng.h"
#include "support/fake_rendering.h"

namespace touchline::testing {
namespace {

// These are as in the whole final's scenario.
constexpr double site_skew = 0.1;
constexpr double choice_skew = 1.1;
constexpr double local_taste = 0.3;
constexpr double changes_per_hour = 6;

constexpr millis change_shown_within_ms = 4000;
constexpr std::size_t wrong_answers_kept = 5;

}  // namespace

struct audience::tastes {
  explicit tastes(const edge_network& servers)
      : seeded(servers.shape().seed),
        sites(servers.shape().sites, site_skew),
        languages(servers.catalogue().languages_size(), choice_skew),
        stats(servers.catalogue().stats_size(), choice_skew),
        sponsors(servers.catalogue().sponsors_size(), choice_skew) {}

  rehearsal::rng seeded;
  rehearsal::zipf sites;
  rehearsal::zipf languages;
  rehearsal::zipf stats;
  rehearsal::zipf sponsors;
};

class audience::person final : player::viewer_observer {
 public:
  person(audience& all, std::uint64_t number)
      : all_(all),
        clock_(all.servers_.viewers_clock()),
        draws_(all.tastes_->seeded.fork(number)),
        nearest_(all.tastes_->sites.draw(draws_)),
        first_machine_(draws_.below(all.servers_.shape().machines)),
        stock_(draws_.chance(all.stock_share_)),
        choices_{{draw_choice()}},
        player_(*all.groups_[nearest_], *this,
                stock_ ? player::player_kind::stock : player::player_kind::live) {
    if (stock_) {
      player_.session().keep_budget(player::budget_for::nothing);
    }
    player_.join(edge_network::member_token(number), names_of(choices_.front().choice));
  }

  void leave() {
    joined_ms_ = 0;
    changes_.stop();
    player_.leave(false);
  }

  /// For its next segment. A stock player stays behind the newest, and learns of it at its next poll.
  [[nodiscard]] bool is_overdue() const {
    const std::vector<millis>& published_ms = all_.servers_.published_ms();
    const segment_number due_with = next_ + (stock_ ? player::stock_lag_segments + 1 : 0);
    return joined_ms_ != 0 && due_with < published_ms.size() &&
           clock_.now_ms() - std::max(published_ms[due_with], joined_ms_) > promised_ms;
  }

 private:
  struct made_choice {
    combination choice;

    millis confirmed_ms = 0;  // 0 for the first, and for one that is on its way
  };

  combination draw_choice() {
    const tastes& usual = *all_.tastes_;
    combination choice{usual.languages.draw(draws_), usual.stats.draw(draws_), usual.sponsors.draw(draws_)};
    if (draws_.chance(local_taste)) {
      choice.language = nearest_ % all_.servers_.catalogue().languages_size();
    }
    return choice;
  }
  [[nodiscard]] player::choice_names names_of(combination choice) const {
    const model::catalogue& listed = all_.servers_.catalogue();
    return {listed.languages(choice.language), listed.stats(choice.stats), listed.sponsors(choice.sponsor)};
  }
  void plan_change() {
    changes_.once(draws_.gap_ms(changes_per_hour), [this] {
      choices_.insert(choices_.begin(), {draw_choice()});
      player_.session().change_preferences(names_of(choices_.front().choice), false, [this](std::uint64_t) {
        choices_.front().confirmed_ms = clock_.wall_ms();
        if (joined_ms_ != 0) {
          plan_change();
        }
      });
    });
  }

  void report_wrong(const std::string& what) {
    if (all_.counts_.wrong++ < wrong_answers_kept) {
      all_.first_wrong_.push_back(what);
    }
  }
  /// The choice that the segment says it shows, if promise 2 allows that one.
  [[nodiscard]] std::optional<combination> allowed_choice(const player::delivery& got) const {
    const player::choice_names& shown = got.box->preferences->names;
    for (const made_choice& each : choices_) {
      const player::choice_names made = names_of(each.choice);
      if (made.language == shown.language && made.stats == shown.stats && made.sponsor == shown.sponsor) {
        return each.choice;
      }
      if (each.confirmed_ms != 0 && got.sent_ms - each.confirmed_ms > change_shown_within_ms) {
        break;
      }
    }
    return std::nullopt;
  }
  void check(const player::delivery& got) {
    const auto wrong = [&](std::string_view how) {
      report_wrong(fmt::format("segment {} from {} {}", next_, got.origin, how));
    };
    if (!got.box || !got.parts || got.number != next_ || got.box->segment != next_) {
      wrong("is malformed, or has another number");
      return;
    }
    const std::optional<combination> choice = got.box->preferences ? allowed_choice(got) : std::nullopt;
    if (got.box->preferences && !choice) {
      wrong("shows a choice that the viewer never made, or has replaced");
    } else if (got.box->receipt.empty()) {
      ++all_.counts_.plain;
      if (got.parts->base != "plain") {
        wrong("has an overlay and no receipt");
      }
    } else if (!choice || got.parts->base != fake_compositor::label(next_, *choice)) {
      wrong(fmt::format("has the overlay '{}'", got.parts->base));
    } else {
      unacknowledged_.emplace_back(next_, choice->sponsor);
    }
  }

  /// Two tries at the nearest site, and then the next nearest ones, as with DNS failover.
  std::string join_origin(unsigned attempt) override {
    constexpr std::array<std::size_t, 5> nearness = {0, 0, 1, 2, 3};
    const std::vector<site_id>& sites = all_.by_nearness_[nearest_];
    const std::uint32_t machines = all_.servers_.shape().machines;
    return edge_network::url_of((sites[nearness.at(attempt % nearness.size()) % sites.size()] * machines) +
                                ((first_machine_ + attempt) % machines));
  }
  void joined(std::string_view /*session*/, std::string_view origin, segment_number next) override {
    ++all_.counts_.admitted;
    joined_ms_ = clock_.now_ms();
    next_ = next;
    origin_ = origin;
    plan_change();
  }
  void join_failed(int status, std::string_view detail) override {
    ++all_.counts_.joins_failed;
    if (player::is_final_refusal(status) || status == 404) {
      report_wrong(fmt::format("a join got {}: {}", status, detail));
    }
  }
  void delivered(const player::delivery& got) override {
    check(got);
    ++all_.counts_.segments;
    all_.counts_.late += is_overdue() ? 1 : 0;
    if (origin_ != got.origin) {
      origin_ = got.origin;
      ++all_.counts_.changed_edge;
    }
    ++next_;
  }
  void undelivered(segment_number number, int status, std::string_view origin) override {
    if (status != 0 && status != 204 && status != 307 && status != 503) {
      report_wrong(fmt::format("segment {} from {} got {}", number, origin, status));
    }
  }
  void acknowledged(segment_number number, std::string_view /*sponsor*/) override {
    ++all_.counts_.acknowledged;
    const auto found = std::ranges::find(unacknowledged_, number, &shown_sponsor::first);
    if (found != unacknowledged_.end()) {
      ++all_.by_sponsor_.at(found->second);
      unacknowledged_.erase(found);
    }
  }
  void confirmed(segment_number /*number*/) override { ++all_.counts_.confirmed; }
  void confirmed_unacknowledged(segment_number number) override {
    report_wrong(fmt::format("receipt {} was confirmed before it was sent", number));
  }
  void write_refused(int status, std::string_view detail) override {
    report_wrong(fmt::format("a write got {}: {}", status, detail));
  }
  void hedged(std::string_view /*origin*/) override { ++all_.counts_.hedges; }

  using shown_sponsor = std::pair<segment_number, std::uint16_t>;

  audience& all_;
  util::scheduler& clock_;
  rehearsal::rng draws_;
  site_id nearest_;
  std::uint32_t first_machine_;
  bool stock_;
  std::vector<made_choice> choices_;  // newest first
  std::vector<shown_sponsor> unacknowledged_;
  player::viewer player_;
  util::timer changes_{clock_};
  std::string origin_;
  millis joined_ms_ = 0;  // 0 unless it is watching
  segment_number next_ = 0;
};

audience::audience(edge_network& servers, double stock_share)
    : servers_(servers),
      stock_share_(stock_share),
      tastes_(std::make_unique<tastes>(servers)),
      by_sponsor_(servers.catalogue().sponsors_size()) {
  for (site_id site = 0; site < servers.shape().sites; ++site) {
    std::vector<site_id>& sites = by_nearness_.emplace_back(cluster::sites_near(servers.map(), site));
    sites.insert(sites.begin(), site);
    groups_.push_back(std::make_unique<player::viewer_group>(
        servers.viewers_clock(), make_player_network(servers, site, counts_.dials),
        edge_network::match_name));
  }
}

audience::~audience() = default;

void audience::add(std::uint32_t people, millis span_ms) {
  for (std::uint32_t index = 0; index < people; ++index) {
    servers_.viewers_clock().after(span_ms * index / people, [this] {
      if (!left_) {
        people_.push_back(std::make_unique<person>(*this, people_.size() + 1));
      }
    });
  }
}

void audience::leave() {
  left_ = true;
  std::ranges::for_each(people_, &person::leave);
}

std::uint64_t audience::overdue() const {
  return std::ranges::count_if(people_, &person::is_overdue);
}

}  // namespace touchline::testing
