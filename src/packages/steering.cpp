#include "packages/steering.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "packages/pacing.h"
#include "packages/rotation.h"
#include "util/bytes.h"

namespace touchline::packages {
namespace {

/// Every seal carries the rotation.
constexpr std::size_t max_rotation_bytes = 8 << 10;
/// A goal is approached over more than a turn, and over more than the totals' delay, so that a wrong yield
/// shows before it has cost much.
constexpr double least_turns_to_goal = 1.5;
constexpr double least_ms_to_goal = 24'000;
/// Goals are all but met this long before they are due, which leaves time to count them and make up the rest.
constexpr double last_approach_ms = 2 * least_ms_to_goal;
/// With time for only two more counts, what they lack is offered within this long.
constexpr double last_push_ms = 4000;
/// A smaller change of a share is not worth a stage.
constexpr double least_change = 0.1;

bool is_moment(const model::package_entry& entry) {
  return !entry.after().empty();
}

bool is_alike(const model::rotation_stage& a, const model::rotation_stage& b) {
  const auto near = [](double one, double other) { return std::abs(one - other) <= least_change * other; };
  return near(a.segment_ms(), b.segment_ms()) && std::ranges::equal(a.odds(), b.odds(), near);
}

/// A moment keeps to its sponsor's countries, unless it has its own.
model::package terms_in_force(const model::package& asked, const sealing_segment& segment) {
  model::package terms = asked;
  const auto gone = std::ranges::remove_if(*terms.mutable_entries(), [&](const model::package_entry& each) {
    return std::ranges::count(segment.withdrawn, each.sponsor()) > 0;
  });
  terms.mutable_entries()->erase(gone.begin(), gone.end());
  for (model::package_entry& entry : *terms.mutable_entries()) {
    for (const model::package_entry& turns : asked.entries()) {
      if (turns.sponsor() == entry.sponsor() && !is_moment(turns) && entry.countries().empty()) {
        *entry.mutable_countries() = turns.countries();
      }
    }
  }
  return terms;
}

class planner {
 public:
  planner(steered_rotation& state, const model::package& terms, const sealing_segment& segment)
      : state_(state),
        rotation_(*state.mutable_rotation()),
        terms_(terms_in_force(terms, segment)),
        segment_(segment) {
    for (const model::package_entry& entry : terms.entries()) {
      sponsors_.insert(entry.sponsor());
    }
  }

  void run() {
    const std::uint64_t terms_hash = util::stable_hash(terms_.SerializeAsString());
    const bool edited = !rotation_.stages().empty() && state_.terms() != terms_hash;
    state_.set_terms(terms_hash);
    if (rotation_.stages().empty()) {
      note_offers({});
      append(ordinary_turns(), segment_.number);
    }
    keep_within_caps();
    const model::rotation_stage current = *rotation_.stages().rbegin();
    if (current.first_segment() == segment_.number) {
      drop_oldest_stages();
    }
    note_offers(current);
    plan_next(current, edited);
  }

 private:
  static millis turn_ms(const model::rotation_stage& stage) {
    return millis{stage.turn_segments()} * stage.segment_ms();
  }

  [[nodiscard]] bool has_cap(const model::rotation_stage& stage) const {
    for (int index = 0; index < stage.odds_size(); ++index) {
      if (stage.odds(index) != 0 && rotation_.entries(index).cap_s() != 0) {
        return true;
      }
    }
    return false;
  }

  /// Before the segment that is being sealed. A short segment makes no room for a later one, since a viewer
  /// may have joined between them.
  millis played_in_turn(const model::rotation_stage& stage) {
    const segment_number first = first_of_turn(stage, segment_.number);
    const millis as_assumed_ms = segment_.played_ms - (millis{segment_.number - first} * stage.segment_ms());
    const bool goes_on = state_.has_turn_segment() && state_.turn_segment() == first;
    state_.set_turn_segment(first);
    state_.set_turn_began_ms(goes_on ? std::min(state_.turn_began_ms(), as_assumed_ms) : as_assumed_ms);
    return segment_.played_ms - state_.turn_began_ms();
  }

  /// A capped sponsor was given its turn at the length that was planned, so no segment may take it beyond
  /// that.
  void keep_within_caps() {
    const model::rotation_stage current = *rotation_.stages().rbegin();
    const millis played_ms = played_in_turn(current);
    if (!has_cap(current) || played_ms + segment_.own_ms <= turn_ms(current)) {
      return;
    }
    if (current.first_segment() != segment_.number) {
      append(ordinary_turns(), segment_.number, played_ms);
    }
    model::rotation_stage& stage = *rotation_.mutable_stages()->rbegin();
    if (segment_.own_ms > turn_ms(stage)) {
      stage.set_turn_segments(1);
      stage.set_segment_ms(segment_.own_ms);
    }
  }

  void plan_next(const model::rotation_stage& current, bool edited) {
    const segment_number next = segment_.number + 1;
    const millis played_ms = played_in_turn(current) + segment_.own_ms;
    const bool as_planned = first_of_turn(current, next) == next;
    const bool turn_ends = as_planned || played_ms + (segment_.segment_ms / 2) > turn_ms(current);
    const std::string moment = moment_of(current);
    if (const model::package_entry* starting = moment_to_start(turn_ends ? "" : moment)) {
      append(turn_for(*starting), next, played_ms);
    } else if (edited || (turn_ends && (!as_planned || !moment.empty())) || would_pass_a_goal(current)) {
      append(ordinary_turns(), next, played_ms);
    } else if (turn_ends || would_miss_a_goal(current)) {
      if (model::rotation_stage planned = ordinary_turns(); !is_alike(planned, current) || lists_others()) {
        append(std::move(planned), next, played_ms);
      }
    }
  }

  /// Than the newest stage does.
  [[nodiscard]] bool lists_others() const {
    const auto* listed = sponsors_listed(rotation_, rotation_.stages_size() - 1);
    return listed == nullptr || !std::ranges::equal(*listed, sponsors_);
  }

  /// Its index in the rotation, which keeps what it says of who may be shown the sponsor. An entry there
  /// never changes, since earlier stages refer to it.
  int index_of(model::package_entry entry) {
    entry.clear_weight();
    entry.clear_duration_s();
    entry.set_goal(entry.goal() == 0 ? 0 : 1);
    const auto found = std::ranges::find(rotation_.entries(), entry.SerializeAsString(),
                                         &model::package_entry::SerializeAsString);
    const auto index = static_cast<int>(found - rotation_.entries().begin());
    if (index == rotation_.entries_size()) {
      rotation_.mutable_entries()->Add(std::move(entry));
    }
    return index;
  }

  void set_odds(model::rotation_stage& stage, const model::package_entry& entry, double odds) {
    const int index = index_of(entry);
    stage.mutable_odds()->Resize(std::max(stage.odds_size(), index + 1), 0);
    stage.set_odds(index, static_cast<std::uint32_t>(std::ceil(odds)));
  }

  /// For a viewer who can be shown every sponsor.
  double share_in(const model::rotation_stage& stage, const model::package_entry& entry) {
    double shares = 0;
    for (int index = 0; index < stage.odds_size(); ++index) {
      shares += takes_share(rotation_.entries(index)) ? stage.odds(index) : 0;
    }
    return odds_of(stage, index_of(entry)) / std::max<double>(shares, whole_share);
  }

  [[nodiscard]] std::uint64_t counted_under(std::uint32_t sponsor, std::uint64_t otherwise = 0) const {
    const auto found = segment_.delivery.audiences.find({rotation_.package(), sponsor});
    return found == segment_.delivery.audiences.end() ? otherwise : found->second;
  }

  /// A goal that has just been set has not been counted yet.
  [[nodiscard]] std::uint64_t audience_of(const model::package_entry& entry) const {
    return counted_under(entry.sponsor(), counted_under(no_sponsor));
  }

  /// Those in ads are offered nothing. Shares are still planned for them, since they come back all at once.
  [[nodiscard]] double reach_of(const model::package_entry& entry) const {
    const double away = static_cast<double>(counted_under(in_ads)) /
                        static_cast<double>(std::max<std::uint64_t>(counted_under(no_sponsor), 1));
    return static_cast<double>(audience_of(entry)) * (1 - away);
  }

  double share_to_finish_in(const model::package_entry& entry, double segments) {
    return share_to_finish((*state_.mutable_goals())[entry.sponsor()], entry.goal(), segments,
                           audience_of(entry), is_last_approach());
  }

  void note_offers(const model::rotation_stage& stage) {
    auto before = std::exchange(*state_.mutable_goals(), {});
    for (const model::package_entry& entry : terms_.entries()) {
      if (entry.goal() != 0) {
        pacing& kept = (*state_.mutable_goals())[entry.sponsor()] = std::move(before[entry.sponsor()]);
        note_segment(kept, entry.sponsor(), share_in(stage, entry) * reach_of(entry), segment_.now_ms,
                     segment_.delivery);
      }
    }
  }

  /// As when the audience has surged since the turn was planned.
  bool would_pass_a_goal(const model::rotation_stage& stage) {
    const double soon_ms = is_last_push() ? last_push_ms : least_ms_to_goal / 4;
    return std::ranges::any_of(terms_.entries(), [&](const model::package_entry& entry) {
      return entry.goal() != 0 &&
             share_in(stage, entry) > share_to_finish_in(entry, std::max(soon_ms / stage.segment_ms(), 1.0));
    });
  }

  [[nodiscard]] double ms_until_goals_are_due() const {
    return static_cast<double>((terms_.goals_by_s() * millis{1000}) - segment_.played_ms);
  }

  [[nodiscard]] bool is_last_approach() const {
    return ms_until_goals_are_due() > 0 && ms_until_goals_are_due() < last_approach_ms;
  }

  [[nodiscard]] bool is_last_push() const {
    return is_last_approach() && ms_until_goals_are_due() <= least_ms_to_goal;
  }

  /// In the last approach there may be no later turn to make up for this one.
  bool would_miss_a_goal(const model::rotation_stage& stage) {
    const double ms_left = ms_until_goals_are_due();
    return is_last_approach() &&
           std::ranges::any_of(terms_.entries(), [&](const model::package_entry& entry) {
             return entry.goal() != 0 &&
                    share_in(stage, entry) < share_to_finish_in(entry, ms_left / 4 / stage.segment_ms());
           });
  }

  [[nodiscard]] model::rotation_stage turns_of(std::uint32_t seconds) const {
    model::rotation_stage stage;
    stage.set_segment_ms(segment_.segment_ms);
    stage.set_turn_segments(std::max<millis>(seconds * millis{1000} / segment_.segment_ms, 1));
    return stage;
  }

  /// The time over which what the goals lack is spread, until the next stage.
  [[nodiscard]] double ms_to_goals(const model::rotation_stage& stage) const {
    const double least_ms =
        std::max(least_turns_to_goal * static_cast<double>(turn_ms(stage)), least_ms_to_goal);
    const double ms_left = ms_until_goals_are_due();
    if (ms_left <= 0) {
      return least_ms;
    }
    // The pace is even until the last approach, which must be over while there is time to count it.
    return std::max({ms_left - (4 * least_ms), (ms_left - last_approach_ms) / 3,
                     is_last_push() ? last_push_ms : least_ms_to_goal / 3});
  }

  model::rotation_stage ordinary_turns() {
    model::rotation_stage stage = turns_of(terms_.rotate_s());
    const double segments = ms_to_goals(stage) / stage.segment_ms();
    for (const model::package_entry& entry : terms_.entries()) {
      if (entry.goal() != 0) {
        const double share = share_to_finish_in(entry, segments);
        set_odds(stage, entry, (share < 1 ? share : entry.weight()) * whole_share);
      } else if (!is_moment(entry)) {
        set_odds(stage, entry, entry.weight());
      }
    }
    return stage;
  }

  /// The type of event, or nothing for ordinary turns.
  [[nodiscard]] std::string moment_of(const model::rotation_stage& stage) const {
    for (int index = 0; index < stage.odds_size(); ++index) {
      if (stage.odds(index) != 0 && is_moment(rotation_.entries(index))) {
        return rotation_.entries(index).after();
      }
    }
    return {};
  }

  /// A moment never cuts short one that is listed before it.
  [[nodiscard]] const model::package_entry* moment_to_start(const std::string& running) const {
    for (const model::package_entry& entry : terms_.entries()) {
      if (std::ranges::count(segment_.news, entry.after()) > 0) {
        return &entry;
      }
      if (is_moment(entry) && entry.after() == running) {
        break;
      }
    }
    return nullptr;
  }

  model::rotation_stage turn_for(const model::package_entry& moment) {
    model::rotation_stage stage = turns_of(moment.duration_s());
    for (const model::package_entry& entry : terms_.entries()) {
      if (entry.after() == moment.after()) {
        set_odds(stage, entry, static_cast<double>(entry.weight()) * whole_share);
      } else if (!takes_share(entry)) {
        set_odds(stage, entry, entry.weight());
      }
    }
    return stage;
  }

  /// `played_ms` is of the turn that it ends.
  void append(model::rotation_stage stage, segment_number first, millis played_ms = 0) {
    stage.set_first_segment(first);
    if (lists_others()) {
      stage.mutable_sponsors()->Add(sponsors_.begin(), sponsors_.end());
    }
    if (!rotation_.stages().empty()) {
      const model::rotation_stage& last = *rotation_.stages().rbegin();
      stage.set_first_turn(last.first_turn() + ((first - 1 - last.first_segment()) / last.turn_segments()) +
                           1);
      const millis assumed_ms = millis{first - first_of_turn(last, first - 1)} * last.segment_ms();
      stage.set_overrun_ms(std::max<millis>(played_ms - assumed_ms, 0));
    }
    rotation_.mutable_stages()->Add(std::move(stage));
  }

  void drop_oldest_stages() {
    while (rotation_.stages_size() > 1 && rotation_.ByteSizeLong() > max_rotation_bytes) {
      if (rotation_.stages(1).sponsors().empty()) {
        *rotation_.mutable_stages(1)->mutable_sponsors() = rotation_.stages(0).sponsors();
      }
      rotation_.mutable_stages()->DeleteSubrange(0, 1);
      for (int index = rotation_.entries_size() - 1; index >= 0; --index) {
        drop_if_unused(index);
      }
    }
  }

  void drop_if_unused(int entry) {
    if (std::ranges::any_of(rotation_.stages(),
                            [entry](const auto& stage) { return odds_of(stage, entry) != 0; })) {
      return;
    }
    rotation_.mutable_entries()->DeleteSubrange(entry, 1);
    for (model::rotation_stage& stage : *rotation_.mutable_stages()) {
      if (entry < stage.odds_size()) {
        stage.mutable_odds()->erase(stage.odds().begin() + entry);
      }
    }
  }

  steered_rotation& state_;
  model::rotation& rotation_;
  model::package terms_;
  std::set<std::uint32_t> sponsors_;  // with those that are withdrawn
  const sealing_segment& segment_;
};

}  // namespace

millis usual_ms(std::span<const millis> lengths) {
  const auto median = static_cast<double>(lengths[lengths.size() / 2]);
  return *(std::ranges::upper_bound(lengths, std::llround(median * (1 + least_change))) - 1);
}

void steer(steered_rotation& state, const model::package& terms, const sealing_segment& segment) {
  planner(state, terms, segment).run();
}

}  // namespace touchline::packages
