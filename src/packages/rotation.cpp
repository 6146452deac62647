#include "packages/rotation.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "util/bytes.h"

namespace touchline::packages {
namespace {

/// 2^64 over the golden ratio. Steps of it spread evenly, so even one session's turns keep close to the odds.
constexpr std::uint64_t golden_step = 0x9e37'79b9'7f4a'7c15;
/// The same from the square root of 2, for a second draw that does not keep in step with the first.
constexpr std::uint64_t silver_step = 0x6a09'e667'f3bc'c909;

std::uint16_t sponsor_of(const model::package_entry* entry) {
  return entry != nullptr ? entry->sponsor() : no_sponsor;
}

/// One session's turns, which are drawn in order.
class session_turns {
 public:
  /// A capped sponsor can be shown only if the turns are drawn `since_join`.
  session_turns(const model::rotation& rotation, const model::catalogue& choices,
                const session_claims& session, country_code country, bool since_join)
      : rotation_(rotation), start_(util::stable_hash(session.session.random, rotation.package())) {
    const eligibility viewer(rotation, choices, session, country);
    for (int index = 0; index < rotation.entries_size(); ++index) {
      const model::package_entry& entry = rotation.entries(index);
      if (viewer.may_see(entry) && (since_join || entry.cap_s() == 0)) {
        candidates_.push_back({index, static_cast<std::uint16_t>(entry.sponsor()), takes_share(entry),
                               entry.cap_s() * millis{1000}});
      }
    }
  }

  /// Who has the stage's turn that begins at that segment, if anyone does.
  [[nodiscard]] const model::package_entry* draw(const model::rotation_stage& stage,
                                                 segment_number first) const {
    const auto odds = [&](const candidate& each) {
      const millis turn_ms = millis{stage.turn_segments()} * stage.segment_ms();
      return each.cap_ms != 0 && each.scheduled_ms + turn_ms > each.cap_ms ? 0.0 : odds_of(stage, each.entry);
    };
    double shares = 0;
    double weights = 0;
    double uncapped_weights = 0;
    for (const candidate& each : candidates_) {
      (each.takes_share ? shares : weights) += odds(each);
      uncapped_weights += each.goes_by_weight_alone() ? odds(each) : 0;
    }
    const std::uint64_t turn = stage.first_turn() + ((first - stage.first_segment()) / stage.turn_segments());
    const auto point_of = [turn](std::uint64_t start, std::uint64_t step) {
      return std::ldexp(static_cast<double>((start + (turn * step)) >> 32), -32);
    };
    const double whole = std::max<double>(shares, whole_share);
    const candidate* winner = find(point_of(start_, golden_step) * whole, [&](const candidate& each) {
      return each.takes_share || weights == 0 ? odds(each) : odds(each) / weights * (whole - shares);
    });
    // When a cap is reached depends on that point, which would favour whoever lies a step beyond it.
    if (winner != nullptr && winner->goes_by_weight_alone()) {
      winner = find(point_of(util::stable_hash(start_, 0), silver_step) * uncapped_weights,
                    [&](const candidate& each) { return each.goes_by_weight_alone() ? odds(each) : 0; });
    }
    return winner != nullptr ? &rotation_.entries(winner->entry) : nullptr;
  }

  /// Counts the stage's turns toward the caps, for the segments from `from` up to `end`.
  void schedule(const model::rotation_stage& stage, segment_number from, segment_number end) {
    for (from = std::max(from, stage.first_segment()); from < end;) {
      const segment_number first = first_of_turn(stage, from);
      const segment_number until = std::min(end, first + stage.turn_segments());
      const std::uint16_t sponsor = sponsor_of(draw(stage, first));
      for (candidate& each : candidates_) {
        each.scheduled_ms += each.sponsor == sponsor ? millis{until - from} * stage.segment_ms() : 0;
      }
      from = until;
    }
  }

  static segment_number first_of_turn(const model::rotation_stage& stage, segment_number number) {
    return number - ((number - stage.first_segment()) % stage.turn_segments());
  }

 private:
  struct candidate {
    int entry = 0;
    std::uint16_t sponsor = 0;
    bool takes_share = false;
    millis cap_ms = 0;
    millis scheduled_ms = 0;

    [[nodiscard]] bool goes_by_weight_alone() const { return !takes_share && cap_ms == 0; }
  };

  /// With the candidates laid end to end.
  [[nodiscard]] const candidate* find(double point, const auto& width_of) const {
    for (const candidate& each : candidates_) {
      point -= width_of(each);
      if (point < 0) {
        return &each;
      }
    }
    return nullptr;
  }

  const model::rotation& rotation_;
  std::uint64_t start_;
  absl::InlinedVector<candidate, 8> candidates_;
};

/// One who can rewind can see all of the turn in which it joined.
segment_number counted_from(const model::rotation& rotation, const session_claims& session) {
  const segment_number joined = std::max(session.joined, session.first_receipt);
  const auto later =
      std::ranges::upper_bound(rotation.stages(), joined, {}, &model::rotation_stage::first_segment);
  return session.joined == 0 || later == rotation.stages().begin()
             ? joined
             : session_turns::first_of_turn(*(later - 1), joined);
}

}  // namespace

eligibility::eligibility(const model::rotation& rotation, const model::catalogue& choices,
                         const session_claims& session, country_code country)
    : choices_(choices),
      session_(session),
      country_(country),
      allows_all_(token_allows(rotation.package()) &&
                  std::ranges::none_of(rotation.entries(), std::bind_front(&eligibility::token_allows, this),
                                       &model::package_entry::sponsor)) {}

bool eligibility::token_allows(std::uint32_t sponsor) const {
  return std::cmp_less(sponsor, choices_.sponsors_size()) &&
         session_.sponsors.allows(choices_.sponsors(static_cast<int>(sponsor)));
}

bool eligibility::may_see(const model::package_entry& entry) const {
  return (allows_all_ || token_allows(entry.sponsor())) &&
         (entry.countries().empty() || std::ranges::count(entry.countries(), country_.text()) > 0);
}

bool goes_by_country(const model::seal& sealed, std::uint32_t choice) {
  const auto rotation = std::ranges::find(sealed.rotations(), choice, &model::rotation::package);
  return rotation != sealed.rotations().end() &&
         std::ranges::any_of(rotation->entries(), &model::package_entry::countries_size);
}

std::uint16_t sponsor_shown(const model::rotation& rotation, const model::catalogue& choices,
                            const session_claims& session, country_code country, segment_number number,
                            last_turn& known) {
  const auto& stages = rotation.stages();
  const auto later = std::ranges::upper_bound(stages, number, {}, &model::rotation_stage::first_segment);
  if (later == stages.begin()) {
    return no_sponsor;
  }
  const segment_number first = session_turns::first_of_turn(*(later - 1), number);
  if (known.first_segment == first && known.history_from == stages[0].first_segment() &&
      known.package == rotation.package() && known.country == country) {
    return known.sponsor;
  }
  const segment_number joined = counted_from(rotation, session);
  // The oldest stages are dropped in the end. What a session had in those is not known.
  const bool since_join = (stages[0].first_turn() == 0 || stages[0].first_segment() <= joined) &&
                          first + (later - 1)->turn_segments() > joined;
  const country_code home = session.country.known() ? session.country : session.located;
  session_turns turns(rotation, choices, session, home, since_join);
  if (since_join && std::ranges::any_of(rotation.entries(), &model::package_entry::cap_s)) {
    for (auto stage = stages.begin(); stage != later; ++stage) {
      turns.schedule(*stage, joined, stage + 1 == later ? first : (stage + 1)->first_segment());
    }
  }
  const model::package_entry* drawn = turns.draw(*(later - 1), first);
  // Nothing records where a viewer has been, so abroad a capped sponsor has only the turns that it would have
  // at home.
  if (country != home && (drawn == nullptr || drawn->cap_s() == 0 ||
                          !eligibility(rotation, choices, session, country).may_see(*drawn))) {
    drawn = session_turns(rotation, choices, session, country, false).draw(*(later - 1), first);
  }
  known = {first, stages[0].first_segment(), static_cast<std::uint16_t>(rotation.package()), country,
           sponsor_of(drawn)};
  return known.sponsor;
}

}  // namespace touchline::packages
