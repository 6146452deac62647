#include "end_to_end/audience.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace touchline::testing {
namespace {

constexpr millis change_shows_within_ms = 4000;
constexpr millis max_totals_age_ms = 30'000;

player::choice_names draw_choice(fake_world& world) {
  return {std::array{"en", "es", "de"}.at(world.random() % 3), world.chance(0.5) ? "none" : "score",
          world.chance(0.5) ? "aurora" : "kestrel"};
}

std::string text_of(const player::choice_names& names) {
  return fmt::format("{} {} {}", names.language, names.stats, names.sponsor);
}

}  // namespace

class audience::person final : player::viewer_observer {
 public:
  person(audience& all, player::player_kind kind) : all_(all), kind_(kind), player_(all.group_, *this, kind) {
    const player::choice_names first = draw_choice(world_);
    asked_for_.insert(text_of(first));
    player_.join(whole_cluster::token_of(name_), first);
  }

  void leave() {
    EXPECT_EQ(next_, all_.sent_.segments().size()) << name_ << " did not get the whole match";
    EXPECT_TRUE(kind_ != player::player_kind::stock || saw_the_end_) << name_ << "'s playlist never ended";
    changes_.stop();
    player_.session().post_acks();
    player_.leave(false);
  }

 private:
  struct confirmed_change {
    millis at_ms = 0;
    std::string choice;
  };

  std::string join_origin(unsigned /*attempt*/) override {
    return simulated_web::url_of(all_.servers_.any_edge());
  }
  void joined(std::string_view /*session*/, std::string_view origin, segment_number next) override {
    next_ = next;
    origin_ = origin;
    joined_ms_ = all_.clock_.wall_ms();
    change_later();
  }
  void join_failed(int status, std::string_view detail) override {
    EXPECT_TRUE(status == 0 || status == 503) << status << " " << detail;
  }
  void undelivered(segment_number number, int status, std::string_view origin) override {
    EXPECT_TRUE(status / 100 != 4 || number == all_.sent_.segments().size())
        << origin << " gave " << name_ << " " << status << " for segment " << number;
  }
  void write_refused(int status, std::string_view detail) override {
    ADD_FAILURE() << name_ << "'s write got " << status << " " << detail;
  }

  void delivered(const player::delivery& got) override {
    SCOPED_TRACE(
        fmt::format("{} got segment {} from {} at {}", name_, got.number, got.origin, world_.now_ms()));
    ASSERT_TRUE(got.parts && got.box);
    ASSERT_LT(next_, all_.sent_.segments().size());
    EXPECT_EQ(got.box->segment, next_) << "promise 5";
    EXPECT_TRUE(got.parts->base == all_.sent_.segments()[next_].bytes) << "it is not what was uploaded";
    const util::json descriptor = util::json::parse(got.parts->descriptor);
    const bool is_plain = descriptor.at("plain");
    if (!is_plain) {
      all_.check_events(next_, descriptor);
      ASSERT_TRUE(got.box->preferences);
      EXPECT_EQ(text_of({descriptor.value("language", ""), descriptor.value("stats", ""),
                         descriptor.value("sponsor", "")}),
                text_of(got.box->preferences->names));
    }
    if (got.box->preferences) {
      check_preferences(*got.box->preferences, got.received_ms);
    }
    if (kind_ == player::player_kind::live && all_.judges_lateness_) {
      const millis waited_ms = std::min(all_.age_ms(next_, got.received_ms), got.received_ms - joined_ms_);
      EXPECT_LE(waited_ms, promised_ms) << "promise 4";
      all_.seen_.longest_wait_ms = std::max(all_.seen_.longest_wait_ms, waited_ms);
    }
    ++next_;
    ++all_.seen_.segments;
    all_.seen_.plain += is_plain ? 1 : 0;
    all_.seen_.moves += std::exchange(origin_, got.origin) != got.origin ? 1 : 0;
  }

  void listed(const player::playlist_span& span, millis sent_ms, std::string_view origin) override {
    SCOPED_TRACE(fmt::format("{} got a playlist from {} at {}", name_, origin, world_.now_ms()));
    const std::size_t uploaded = all_.sent_.segments().size();
    ASSERT_LE(span.end, uploaded);
    EXPECT_TRUE(!span.ended || span.end == uploaded) << "it ends too soon";
    if (span.end < uploaded && all_.judges_lateness_) {
      EXPECT_LE(all_.age_ms(span.end, sent_ms), promised_ms) << "promise 4: it lacks " << span.end;
    }
    saw_the_end_ = span.ended;
    ++all_.seen_.playlists;
  }

  void acknowledged(segment_number /*number*/, std::string_view sponsor) override {
    ++all_.acknowledged_[std::string(sponsor)];
  }
  void confirmed(segment_number /*number*/) override { all_.confirmed_ms_.push_back(all_.clock_.wall_ms()); }
  void confirmed_unacknowledged(segment_number number) override {
    ADD_FAILURE() << "promise 3: " << name_ << " never acknowledged " << number;
  }

  void change_later() {
    changes_.once(world_.between(0, 20'000), [this] {
      const player::choice_names names = draw_choice(world_);
      asked_for_.insert(text_of(names));
      player_.session().change_preferences(names, world_.chance(0.3), [this, names](std::uint64_t version) {
        versions_.try_emplace(version, all_.clock_.wall_ms(), text_of(names));
        ++all_.seen_.changes;
        if (player_.watching()) {
          change_later();
        }
      });
    });
  }

  void check_preferences(const player::versioned_choice& shown, millis received_ms) const {
    EXPECT_TRUE(asked_for_.contains(text_of(shown.names))) << text_of(shown.names);
    if (const auto same = versions_.find(shown.version); same != versions_.end()) {
      EXPECT_EQ(text_of(shown.names), same->second.choice);
    }
    if (const auto newer = versions_.upper_bound(shown.version); newer != versions_.end()) {
      EXPECT_LE(received_ms - newer->second.at_ms, change_shows_within_ms) << "promise 2";
    }
  }

  audience& all_;
  fake_world& world_ = all_.servers_.world;
  std::string name_ = fmt::format("viewer {}", all_.people_.size());
  player::player_kind kind_;
  player::viewer player_;
  util::timer changes_{all_.clock_};
  std::set<std::string> asked_for_;
  std::map<std::uint64_t, confirmed_change> versions_;
  std::string origin_;
  millis joined_ms_ = 0;
  segment_number next_ = 0;
  bool saw_the_end_ = false;
};

audience::audience(whole_cluster& servers, const broadcast& sent)
    : servers_(servers), sent_(sent), group_(clock_, servers.web.network(), std::string(broadcast::match)) {
  audits_.every(700, [this] { read_totals(); });
}

audience::~audience() = default;

void audience::join(player::player_kind kind) {
  people_.push_back(std::make_unique<person>(*this, kind));
}

millis audience::age_ms(segment_number number, millis at_ms) const {
  return at_ms - sent_.segments().at(number).confirmed_ms.value_or(at_ms);
}

void audience::check_events(segment_number number, const util::json& descriptor) {
  const broadcast::segment& uploaded = sent_.segments()[number];
  const std::span<const broadcast::event> events = sent_.events();
  const auto is_later = [&](const broadcast::event& each) { return each.time_ms > uploaded.time_ms; };
  const auto due = static_cast<std::size_t>(std::ranges::find_if(events, is_later) - events.begin());
  const std::size_t shown = descriptor.at("feed_seq");
  EXPECT_EQ(descriptor.at("time"), uploaded.time_ms);
  ASSERT_LE(shown, due) << "promise 1: an event came before its picture";
  EXPECT_GE(shown, std::min(due, uploaded.events_confirmed)) << "promise 1: a confirmed event is missing";
  EXPECT_EQ(events_shown_.try_emplace(number, shown).first->second, shown) << "promise 1: viewers differ";
  EXPECT_EQ(descriptor.at("score").at("home"),
            std::ranges::count(events.first(shown), true, &broadcast::event::is_goal));
}

void audience::read_totals() {
  servers_.web.send(simulated_web::url_of(servers_.any_edge()),
                    {.target = fmt::format("/v1/matches/{}/impressions", broadcast::match),
                     .headers = whole_cluster::authorization},
                    [this, asked_ms = clock_.wall_ms()](const http::client_response& answer) {
                      if (answer.status != 0 && answer.status != 503) {
                        ASSERT_EQ(answer.status, 200) << answer.body;
                        const util::json totals = util::json::parse(answer.body);
                        EXPECT_GE(totals.at("complete_as_of"), asked_ms - max_totals_age_ms) << "promise 3";
                        check_totals(totals);
                      }
                    });
}

void audience::check_totals(const util::json& totals) {
  const auto due = std::ranges::lower_bound(confirmed_ms_, totals.at("complete_as_of").get<millis>());
  EXPECT_GE(totals.at("total"), due - confirmed_ms_.begin()) << "promise 3: some are lost from " << totals;
  billed_ = totals.at("sponsors");
  for (const auto& [sponsor, count] : billed_) {
    EXPECT_LE(count, acknowledged_[sponsor]) << "promise 3: some count twice in " << totals;
  }
  ++seen_.totals;
}

void audience::leave_and_check_the_bill() {
  for (const auto& each : people_) {
    each->leave();
  }
  servers_.world.run_for(3000);
  servers_.world.run_until([this] { return billed_ == acknowledged_; }, max_totals_age_ms);
  EXPECT_EQ(billed_, acknowledged_) << "promise 3";
  EXPECT_EQ(confirmed_ms_.size(), seen_.segments - seen_.plain) << "an overlay earned nothing";
}

}  // namespace touchline::testing
