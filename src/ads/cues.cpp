#include "ads/cues.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "media/scte35.h"

namespace touchline::ads {
namespace {

using media::splice;
using media::splice_tolerance_ms;

constexpr int max_events = 64;

bool are_near(millis a_ms, millis b_ms) {
  return std::abs(a_ms - b_ms) <= splice_tolerance_ms;
}

bool runs_at(const cued_event& event, millis time_ms) {
  return time_ms > event.start_ms() + splice_tolerance_ms && time_ms < event.end_ms() - splice_tolerance_ms;
}

/// A sender that joins an event late states what is left of it.
bool repeats(const splice& start, const cued_event& event) {
  return (start.event_id() == media::continuing_event && runs_at(event, start.time_ms())) ||
         (media::may_be_one_event(start, event) &&
          (are_near(start.time_ms(), event.start_ms()) ||
           (start.duration_ms() != 0 && are_near(start.time_ms() + start.duration_ms(), event.end_ms()))));
}

bool is_repeat(const splice& one, const cue_schedule& schedule) {
  return one.type() == splice::break_start &&
         std::ranges::any_of(schedule.events(),
                             [&one](const cued_event& each) { return repeats(one, each); });
}

/// A return with no segmentation is a return to the network, and can end a break of any kind.
bool is_of_kind(const splice& end, const cued_event& event) {
  return end.segmentation() == 0 || end.segmentation() == event.segmentation();
}

/// Some sources give a return an id of its own, so it is passed over only if its id is another event's.
bool ends_early(const splice& end, const cued_event& event, const cue_schedule& schedule) {
  const auto is_named = [&](const cued_event& each) {
    return media::has_id(end) && end.event_id() == each.event_id() && is_of_kind(end, each);
  };
  return runs_at(event, end.time_ms()) && is_of_kind(end, event) &&
         (is_named(event) || std::ranges::none_of(schedule.events(), is_named));
}

/// Carries out one segment's cues.
class cue_player {
 public:
  cue_player(cue_schedule& schedule, model::catalogue& choices, const cued_segment& segment)
      : schedule_(schedule), choices_(choices), segment_(segment) {}

  cue_outcome run() {
    heed_operator();
    shorten_by_lost_time();
    for (auto& pending = *schedule_.mutable_pending(); !pending.empty() && is_due(pending[0]);) {
      const splice next = pending[0];
      pending.erase(pending.begin());
      next.type() == splice::break_start ? start(next) : end(next);
    }
    begin_waiting_break();
    return outcome_;
  }

 private:
  [[nodiscard]] const model::ad_break& latest_break() const { return choices_.advertising().latest_break(); }
  [[nodiscard]] bool is_playing(const cued_event& event) const {
    return covers(latest_break(), segment_.number) && latest_break().number() == event.number();
  }
  [[nodiscard]] bool is_due(const splice& one) const {
    return one.time_ms() <=
           (one.type() == splice::break_end ? splice_tolerance_ms : segment_.duration_ms / 2);
  }

  void return_to_match(segment_number from) {
    outcome_.changed |= end_break(*choices_.mutable_advertising(), from);
  }

  void stop_waiting() {
    for (cued_event& event : *schedule_.mutable_events()) {
      event.set_waiting(false);
    }
  }

  /// No cue has acted on this segment yet, so only the operator can have ended a break early at it.
  void heed_operator() {
    const model::ad_break& last = latest_break();
    if (last.end_segment() == segment_.number &&
        (last.end_segment() - last.first_segment()) * choices_.advertising().slots_per_segment() <
            last.slots()) {
      stop_waiting();
    }
  }

  void shorten_by_lost_time() {
    for (const cued_event& event : schedule_.events()) {
      if (segment_.follows_loss && is_playing(event)) {
        const millis left_ms = std::max<millis>(event.end_ms(), 0) + (segment_.duration_ms / 2);
        return_to_match(segment_.number +
                        static_cast<segment_number>(left_ms / std::max<millis>(segment_.duration_ms, 1)));
      }
    }
  }

  /// An event with no length that is no longer played may have lost its return, so it holds only single ads.
  [[nodiscard]] bool is_nested(const cued_event& inner, const cued_event& outer) const {
    const bool is_its_ad =
        media::is_single_ad(inner.segmentation()) && !media::is_single_ad(outer.segmentation());
    const bool holds =
        outer.waiting() || is_playing(outer) || (outer.number() != 0 && (!outer.open_ended() || is_its_ad));
    const millis rounding_ms = segment_.duration_ms / 2;
    // Each repeat of a cue that means "now" is dated a little later. With no ids, most of it must lie within.
    const bool may_repeat = media::may_be_one_event(inner, outer);
    millis last_ms =
        may_repeat ? std::midpoint(inner.start_ms(), inner.end_ms()) : inner.end_ms() - rounding_ms;
    if (inner.open_ended() || (may_repeat && media::has_id(inner) && media::has_id(outer))) {
      last_ms = inner.start_ms() + (is_its_ad ? splice_tolerance_ms : rounding_ms);
    }
    return holds && inner.start_ms() >= outer.start_ms() - rounding_ms && last_ms < outer.end_ms();
  }

  /// An event with no length holds none of its own kind, other than its repeats.
  [[nodiscard]] bool has_lost_its_return(const cued_event& earlier, const cued_event& next) const {
    return earlier.open_ended() && earlier.segmentation() == next.segmentation() &&
           next.start_ms() > earlier.start_ms() + segment_.duration_ms &&
           next.start_ms() < earlier.end_ms() &&
           (!next.open_ended() || !media::may_be_one_event(next, earlier));
  }

  /// A source that returns from `ended` also returns from its other cues for the same stretch, and from what
  /// began within it. One that starts about then is the next break.
  [[nodiscard]] bool ends_with(const cued_event& other, const cued_event& ended, const splice& end) const {
    const millis rounding_ms = segment_.duration_ms / 2;
    const bool coincides = std::abs(other.start_ms() - ended.start_ms()) <= rounding_ms &&
                           std::abs(other.end_ms() - ended.end_ms()) <= rounding_ms &&
                           (!other.open_ended() || is_of_kind(end, other));
    const bool began_within =
        ended.number() != 0 && other.waiting() && other.start_ms() + rounding_ms < end.time_ms() &&
        (!media::is_single_ad(ended.segmentation()) || media::is_single_ad(other.segmentation()));
    return runs_at(other, end.time_ms()) && (coincides || began_within);
  }

  void start(const splice& one) {
    if (is_repeat(one, schedule_)) {
      return;
    }
    cued_event event;
    event.set_start_ms(one.time_ms());
    event.set_open_ended(one.duration_ms() == 0);
    event.set_end_ms(one.time_ms() + (event.open_ended() ? max_break_ms : millis{one.duration_ms()}));
    event.set_segmentation(one.segmentation());
    event.set_number(0);
    event.set_event_id(one.event_id());
    auto& events = *schedule_.mutable_events();
    for (cued_event& each : events) {
      if (has_lost_its_return(each, event)) {
        close(each, event.start_ms());
      }
    }
    event.set_waiting(
        std::ranges::none_of(events, [&](const cued_event& each) { return is_nested(event, each); }));
    if (events.size() >= max_events) {
      events.erase(std::ranges::min_element(events, {}, &cued_event::end_ms));
    }
    events.Add(std::move(event));
  }

  /// Those that have been announced become events now, so that their repeats begin no break either.
  void pass_over_ads_within(const cued_event& ended) {
    for (const splice& each : schedule_.pending()) {
      if (each.type() == splice::break_start && media::is_single_ad(each.segmentation()) &&
          !media::is_single_ad(ended.segmentation()) && !ended.open_ended() &&
          runs_at(ended, each.time_ms()) && !is_repeat(each, schedule_)) {
        start(each);
        schedule_.mutable_events()->rbegin()->set_waiting(false);
      }
    }
  }

  void end(const splice& one) {
    std::vector<cued_event> ended;
    std::ranges::copy_if(schedule_.events(), std::back_inserter(ended),
                         [&](const cued_event& each) { return ends_early(one, each, schedule_); });
    for (const cued_event& each : ended) {
      pass_over_ads_within(each);
    }
    for (cued_event& event : *schedule_.mutable_events()) {
      if (std::ranges::any_of(ended, [&](const cued_event& each) { return ends_with(event, each, one); })) {
        close(event, one.time_ms());
      }
    }
    // Unless it is the end of an earlier break, it says that one which starts with it is empty.
    const auto ends_here = [&](const cued_event& each) {
      return std::abs(each.end_ms() - one.time_ms()) <= segment_.duration_ms;
    };
    const auto empty = std::ranges::find_if(schedule_.pending(), [&one](const splice& each) {
      return each.type() == splice::break_start && each.duration_ms() == 0 &&
             are_near(each.time_ms(), one.time_ms()) && media::may_be_one_event(each, one);
    });
    if (empty != schedule_.pending().end() && !is_repeat(*empty, schedule_) &&
        std::ranges::none_of(schedule_.events(), ends_here)) {
      start(*empty);
      close(*schedule_.mutable_events()->rbegin(), one.time_ms());
    }
  }

  void close(cued_event& event, millis end_ms) {
    event.set_end_ms(end_ms);
    event.set_open_ended(false);
    event.set_waiting(false);
    if (is_playing(event)) {
      return_to_match(segment_.number);
    }
  }

  /// Of those that wait, the one that ends last covers the others. A playlist's cue comes only after its
  /// segment, so up to a segment of lateness does not shorten the break.
  void begin_waiting_break() {
    auto& events = *schedule_.mutable_events();
    const auto event = std::ranges::max_element(
        events, {}, [](const cued_event& each) { return std::pair(each.waiting(), each.end_ms()); });
    if (event == events.end() || !event->waiting() || covers(latest_break(), segment_.number)) {
      return;
    }
    stop_waiting();
    const bool follows_ads = segment_.number > 0 && covers(latest_break(), segment_.number - 1);
    const bool is_late = -event->start_ms() >
                         segment_.duration_ms + (follows_ads ? -splice_tolerance_ms : splice_tolerance_ms);
    const millis length_ms =
        std::min<millis>(event->end_ms() - (is_late ? 0 : event->start_ms()), max_break_ms);
    if (length_ms > 0 && has_creative_for(choices_.advertising(), length_ms)) {
      begin_break(*choices_.mutable_advertising(), {segment_.number, length_ms, segment_.now_ms});
      event->set_number(latest_break().number());
      outcome_.changed = true;
    } else {
      outcome_.unfilled = length_ms > 0 && (!is_late || !follows_ads);
    }
  }

  cue_schedule& schedule_;
  model::catalogue& choices_;
  const cued_segment& segment_;
  cue_outcome outcome_;
};

}  // namespace

bool add_splices(cue_schedule& schedule, std::span<const splice> splices) {
  const std::string before = schedule.SerializeAsString();
  std::vector<splice> pending(schedule.pending().begin(), schedule.pending().end());
  for (const splice& each : splices) {
    if (!is_repeat(each, schedule)) {
      media::add_splice(pending, each);
    }
  }
  const auto first_start = std::ranges::find(pending, splice::break_start, &splice::type);
  const millis idle_until_ms =
      first_start == pending.end() ? max_break_ms : first_start->time_ms() - splice_tolerance_ms;
  std::erase_if(pending, [&](const splice& each) {
    const auto is_ended = [&](const cued_event& event) { return ends_early(each, event, schedule); };
    return each.time_ms() <= splice_tolerance_ms && each.time_ms() < idle_until_ms &&
           std::ranges::none_of(schedule.events(), is_ended);
  });
  schedule.mutable_pending()->Assign(pending.begin(), pending.end());
  return schedule.SerializeAsString() != before;
}

void advance(cue_schedule& schedule, millis by_ms) {
  for (splice& each : *schedule.mutable_pending()) {
    each.set_time_ms(each.time_ms() - by_ms);
  }
  auto& events = *schedule.mutable_events();
  for (cued_event& each : events) {
    each.set_start_ms(each.start_ms() - by_ms);
    each.set_end_ms(each.end_ms() - by_ms);
  }
  const auto is_old = [](const cued_event& each) { return each.end_ms() < -max_break_ms; };
  events.erase(std::remove_if(events.begin(), events.end(), is_old), events.end());
}

cue_outcome apply_cues(cue_schedule& schedule, model::catalogue& choices, const cued_segment& segment) {
  return cue_player(schedule, choices, segment).run();
}

}  // namespace touchline::ads
