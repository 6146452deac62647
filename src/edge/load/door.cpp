#include "edge/load/door.h"

#include <algorithm>
#include <utility>

#include "model/types.h"
#include "util/log.h"
#include "util/tunable.h"

namespace touchline::edge {
namespace {

constexpr millis door_review_ms = 100;
/// Of what has been counted, from one review to the next.
constexpr double door_memory = 0.8;
constexpr double widest_while_tight = 0.95;
/// The door itself ends the panic, long before the storm. Callers who outlast this are no storm, but a crowd.
constexpr millis longest_storm_ms = 30'000;
/// So that an empty edge can fill, and its operators can reach it.
constexpr double least_viewers_at_door = 100;

util::tunable<double> dials_per_viewer_s(
    {"dials_per_viewer_s", 0.2, "connections a second", 0.001, 1e6,
     "What an edge lets in for each viewer while the network is short."});

}  // namespace

door::door(util::scheduler& clock, viewer_link& link, std::function<conditions()> read)
    : clock_(clock), link_(link), read_(std::move(read)), reviewed_ms_(clock.now_ms()), reviewer_(clock) {
  reviewer_.every(door_review_ms, [this] { review(); });
}

void door::review() {
  const millis now_ms = clock_.now_ms();
  const std::uint64_t before = std::exchange(ignored_, link_.callers_ignored());
  const auto elapsed_ms = static_cast<double>(now_ms - std::exchange(reviewed_ms_, now_ms));
  // With the door open, the count is of other causes.
  lately_ignored_ =
      share_ == 1 ? 0 : (lately_ignored_ * door_memory) + static_cast<double>(ignored_ - before);
  lately_shut_s_ = share_ == 1 ? 0 : (lately_shut_s_ * door_memory) + ((1 - share_) * elapsed_ms / 1000);

  const conditions now = read_();
  const auto doors = static_cast<double>(now.doors);
  const double budget = dials_per_viewer_s() * std::max<double>(now.viewers, least_viewers_at_door / doors);
  const double within_budget = lately_ignored_ > 0 ? budget * lately_shut_s_ / lately_ignored_ : 1;
  if (now.panicking) {
    longest_until_ms_ = now_ms + longest_storm_ms;
  }
  if (now.panicking || within_budget < 1) {
    tight_until_ms_ = std::min(now_ms + segment_period_ms, longest_until_ms_);
  }
  const double share = now_ms < tight_until_ms_ ? std::min(within_budget, widest_while_tight) : 1;
  share_gauge_.Set(share / doors);
  if (share == share_) {
    return;
  }
  if (share_ == 1) {
    log::warn("the network is short, so some new connections are ignored", {{"viewers", now.viewers}});
  }
  share_ = share;
  link_.let_in(share);
}

}  // namespace touchline::edge
