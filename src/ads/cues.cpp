#include "ads/cues.h"

#include <algorithm>

#include "media/scte35.h"

namespace touchline::ads {
namespace {

using media::splice;
using media::splice_tolerance_ms;

/// An end that has no segmentation is a return to the network, and so ends a break of any kind.
bool ends_early(const splice& one, const cued_break& latest) {
  return one.type() == splice::break_end &&
         (one.segmentation() == 0 || one.segmentation() == latest.segmentation()) &&
         one.time_ms() > latest.start_ms() + splice_tolerance_ms &&
         one.time_ms() < latest.end_ms() - splice_tolerance_ms;
}

bool can_take_effect(const splice& one, const cue_schedule& schedule) {
  const millis margin_ms = one.type() == splice::break_end ? splice_tolerance_ms : -splice_tolerance_ms;
  return one.type() == splice::cancellation || !schedule.has_latest() || ends_early(one, schedule.latest()) ||
         one.time_ms() > schedule.latest().end_ms() + margin_ms;
}

bool is_own_break(const cue_schedule& schedule, const model::advertising& all, segment_number segment) {
  return covers(all.latest_break(), segment) && all.latest_break().number() == schedule.latest().number();
}

/// A break that follows another at once waits for that one's last segment.
bool is_due(const splice& one, const cue_schedule& schedule, const model::advertising& all,
            const cued_segment& segment) {
  return one.type() == splice::break_end
             ? one.time_ms() <= splice_tolerance_ms
             : one.time_ms() <= segment.duration_ms / 2 && !is_own_break(schedule, all, segment.number);
}

/// A playlist's cue comes only after its segment, so up to a segment of lateness does not shorten the break.
/// One that an operator has started is left to run.
void start(const splice& one, cued_break& latest, model::catalogue& choices, const cued_segment& segment,
           cue_outcome& outcome) {
  const millis stated_ms = one.duration_ms() != 0 ? millis{one.duration_ms()} : max_break_ms;
  latest.set_start_ms(one.time_ms());
  latest.set_end_ms(one.time_ms() + stated_ms);
  latest.set_segmentation(one.segmentation());
  latest.clear_number();
  const bool is_late = -one.time_ms() > segment.duration_ms + splice_tolerance_ms;
  const millis length_ms = std::min(is_late ? latest.end_ms() : stated_ms, max_break_ms);
  if (length_ms <= 0 || covers(choices.advertising().latest_break(), segment.number)) {
    return;
  }
  if (!has_creative_for(choices.advertising(), length_ms)) {
    outcome.unfilled = true;
    return;
  }
  begin_break(*choices.mutable_advertising(), {segment.number, length_ms, segment.now_ms});
  latest.set_number(choices.advertising().latest_break().number());
  outcome.changed = true;
}

}  // namespace

bool add_splices(cue_schedule& schedule, std::span<const splice> splices) {
  const std::string before = schedule.SerializeAsString();
  std::vector<splice> pending(schedule.pending().begin(), schedule.pending().end());
  for (const splice& each : splices) {
    media::add_splice(pending, each);
  }
  // Those after the first that can take effect may depend on it.
  const auto first =
      std::ranges::find_if(pending, [&](const splice& each) { return can_take_effect(each, schedule); });
  schedule.mutable_pending()->Assign(first, pending.end());
  return schedule.SerializeAsString() != before;
}

void advance(cue_schedule& schedule, millis by_ms) {
  for (splice& each : *schedule.mutable_pending()) {
    each.set_time_ms(each.time_ms() - by_ms);
  }
  if (schedule.has_latest()) {
    cued_break& latest = *schedule.mutable_latest();
    latest.set_start_ms(latest.start_ms() - by_ms);
    latest.set_end_ms(latest.end_ms() - by_ms);
  }
}

cue_outcome apply_cues(cue_schedule& schedule, model::catalogue& choices, const cued_segment& segment) {
  cue_outcome outcome;
  for (auto& pending = *schedule.mutable_pending(); !pending.empty(); pending.erase(pending.begin())) {
    const splice& next = pending[0];
    if (!can_take_effect(next, schedule)) {
      continue;
    }
    if (!is_due(next, schedule, choices.advertising(), segment)) {
      break;
    }
    if (next.type() == splice::break_start) {
      start(next, *schedule.mutable_latest(), choices, segment, outcome);
    } else if (ends_early(next, schedule.latest())) {
      schedule.mutable_latest()->set_end_ms(next.time_ms());
      outcome.changed |=
          choices.has_advertising() && end_break(*choices.mutable_advertising(), segment.number);
    }
  }
  return outcome;
}

}  // namespace touchline::ads
