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
      : rotation_(rotation),
        choices_(choices),
        session_(session),
        country_(country),
        start_(util::stable_hash(session.session.random, rotation.package())) {
    for (int index = 0; index < rotation.entries_size(); ++index) {
      const model::package_entry& entry = rotation.entries(index);
      if (since_join || entry.cap_s() == 0) {
        candidates_.push_back(
            {index, static_cast<std::uint16_t>(entry.sponsor()), takes_share(entry),
             entry.cap_s() * millis{1000},
             entry.goal() != 0 ? met_before_join(choices, rotation.package(), entry.sponsor(), session) : 0});
      }
    }
  }

  /// For the draws in the stage with that index, and in any later one that lists the same sponsors.
  session_turns& under_terms_of(int stage) {
    const eligibility viewer(rotation_, stage, choices_, session_, country_);
    for (candidate& each : candidates_) {
      each.allowed = viewer.may_see(rotation_.entries(each.entry));
    }
    return *this;
  }

  /// Who has the stage's turn that begins at that segment, if anyone does.
  [[nodiscard]] const model::package_entry* draw(const model::rotation_stage& stage,
                                                 segment_number first) const {
    const auto odds = [&](const candidate& each) {
      const millis turn_ms = millis{stage.turn_segments()} * stage.segment_ms();
      const bool has_room = each.cap_ms == 0 || each.scheduled_ms + turn_ms <= each.cap_ms;
      return each.allowed && has_room && first >= each.not_before ? odds_of(stage, each.entry) : 0.0;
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

  /// Counts the turns of the stage with that index toward the caps, for the segments from `from` up to `end`.
  void schedule(int index, segment_number from, segment_number end) {
    const model::rotation_stage& stage = rotation_.stages(index);
    const model::rotation_stage* next =
        index + 1 < rotation_.stages_size() ? &rotation_.stages(index + 1) : nullptr;
    if (index == 0 || !stage.sponsors().empty()) {
      under_terms_of(index);
    }
    end = next != nullptr ? std::min(end, next->first_segment()) : end;
    for (from = std::max(from, stage.first_segment()); from < end;) {
      const segment_number first = first_of_turn(stage, from);
      const segment_number until = std::min(end, first + stage.turn_segments());
      const millis overrun_ms = next != nullptr && until == next->first_segment() ? next->overrun_ms() : 0;
      const std::uint16_t sponsor = sponsor_of(draw(stage, first));
      for (candidate& each : candidates_) {
        each.scheduled_ms +=
            each.sponsor == sponsor ? (millis{until - from} * stage.segment_ms()) + overrun_ms : 0;
      }
      from = until;
    }
  }

 private:
  struct candidate {
    int entry = 0;
    std::uint16_t sponsor = 0;
    bool takes_share = false;
    millis cap_ms = 0;
    segment_number not_before = 0;  // its earlier turns were for a goal that the session is too late for
    millis scheduled_ms = 0;
    bool allowed = false;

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
  const model::catalogue& choices_;
  const session_claims& session_;
  country_code country_;
  std::uint64_t start_;
  absl::InlinedVector<candidate, 8> candidates_;
};

/// No earlier segment may show a capped sponsor. It cannot go by the turns, since each segment's seal knows
/// only of those that had begun by then.
segment_number counted_from(const session_claims& session) {
  return session.joined == 0 || session.joined >= least_after_the_end ? session.first_receipt
                                                                      : session.joined;
}

}  // namespace

const google::protobuf::RepeatedField<std::uint32_t>* sponsors_listed(const model::rotation& rotation,
                                                                      int stage) {
  for (; stage >= 0; --stage) {
    if (!rotation.stages(stage).sponsors().empty()) {
      return &rotation.stages(stage).sponsors();
    }
  }
  return nullptr;
}

eligibility::eligibility(const model::rotation& rotation, int stage, const model::catalogue& choices,
                         const session_claims& session, country_code country)
    : choices_(choices), session_(session), country_(country), allows_all_(token_allows(rotation.package())) {
  const auto is_named = std::bind_front(&eligibility::token_allows, this);
  const auto* listed = sponsors_listed(rotation, stage);
  allows_all_ &= listed != nullptr
                     ? std::ranges::none_of(*listed, is_named)
                     : std::ranges::none_of(rotation.entries(), is_named, &model::package_entry::sponsor);
}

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
  const segment_number first = first_of_turn(*(later - 1), number);
  const segment_number joined = counted_from(session);
  const last_turn::name turn{first, (later - 1)->first_segment(), stages[0].first_segment(),
                             (later - 1)->segment_ms(), number < joined};
  if (known.turn == turn && known.package == rotation.package() && known.country == country) {
    return known.sponsor;
  }
  // The oldest stages are dropped in the end. What a session had in those is not known.
  const bool since_join =
      (stages[0].first_turn() == 0 || stages[0].first_segment() <= joined) && number >= joined;
  const country_code home = session.country.known() ? session.country : session.located;
  const int present = static_cast<int>(later - stages.begin()) - 1;
  session_turns turns(rotation, choices, session, home, since_join);
  if (since_join && std::ranges::any_of(rotation.entries(), &model::package_entry::cap_s)) {
    for (int index = 0; index <= present; ++index) {
      turns.schedule(index, joined, first);
    }
  }
  const model::package_entry* drawn = turns.under_terms_of(present).draw(stages[present], first);
  // Nothing records where a viewer has been, so abroad a capped sponsor has only the turns that it would have
  // at home.
  if (country != home && (drawn == nullptr || drawn->cap_s() == 0 ||
                          !eligibility(rotation, present, choices, session, country).may_see(*drawn))) {
    drawn = session_turns(rotation, choices, session, country, false)
                .under_terms_of(present)
                .draw(stages[present], first);
  }
  known = {turn, static_cast<std::uint16_t>(rotation.package()), country, sponsor_of(drawn)};
  return known.sponsor;
}

}  // namespace touchline::packages
