#include "overlay/match_tracker.h"

#include <algorithm>

#include "overlay/event_content.h"
#include "overlay/movement.h"
#include "util/json.h"

namespace touchline::overlay {
namespace {

constexpr std::uint32_t state_format = 1;
constexpr int always_listed = 5;

template <class Tally>
void add_to(Tally& tally, incident::kind type, int change) {
  const auto changed = [change](std::uint32_t count) {
    return static_cast<std::uint32_t>(std::max<std::int64_t>(std::int64_t{count} + change, 0));
  };
  if (type == incident::goal) {
    tally.set_goals(changed(tally.goals()));
  } else {
    tally.set_cards(changed(tally.cards()));
  }
}

void count(match_state& state, const incident& goal_or_card, int change) {
  if (team_state* team = team_of(state, goal_or_card.team())) {
    add_to(*team, goal_or_card.type(), change);
  }
  if (goal_or_card.has_player()) {
    add_to(player_named(state, goal_or_card.player()), goal_or_card.type(), change);
  }
}

/// A retraction of anything but a standing goal or card is listed, and changes nothing.
void cancel(match_state& state, incident& retraction) {
  auto& incidents = *state.mutable_incidents();
  const auto target = std::partition_point(incidents.begin(), incidents.end(), [&](const incident& each) {
    return each.seq() < retraction.ref();
  });
  if (target == incidents.end() || target->seq() != retraction.ref() || target->type() == incident::retract ||
      target->retracted()) {
    return;
  }
  target->set_retracted(true);
  retraction.set_cancels(target->type());
  count(state, *target, -1);
}

}  // namespace

match_tracker::match_tracker() {
  state_.set_format(state_format);
}

std::optional<match_tracker> match_tracker::restore(std::string_view snapshot) {
  match_tracker resumed;
  if (!resumed.state_.ParseFromArray(snapshot.data(), static_cast<int>(snapshot.size())) ||
      resumed.state_.format() != state_format) {
    return std::nullopt;
  }
  return resumed;
}

void match_tracker::apply(const event& next) {
  state_.set_feed_seq(next.seq);
  event_content content = read_content(util::json::parse(next.canonical, nullptr, false));
  if (!content.error.empty()) {
    return;
  }
  if (content.frame) {
    apply_frame(state_, next.time_ms, *content.frame);
  } else if (content.happening) {
    incident& happening = *content.happening;
    happening.set_seq(next.seq);
    happening.set_time_ms(next.time_ms);
    if (happening.type() == incident::retract) {
      cancel(state_, happening);
    } else {
      count(state_, happening, 1);
    }
    *state_.add_incidents() = std::move(happening);
  }
}

std::string match_tracker::figures(std::uint64_t previous_feed_seq) const {
  match_state shown = state_;
  int unlisted = std::max(shown.incidents_size() - always_listed, 0);
  while (unlisted > 0 && shown.incidents(unlisted - 1).seq() > previous_feed_seq) {
    --unlisted;
  }
  shown.mutable_incidents()->DeleteSubrange(0, unlisted);
  return shown.SerializeAsString();
}

std::string match_tracker::snapshot() const {
  return state_.SerializeAsString();
}

}  // namespace touchline::overlay
