#include "rehearsal/checker/match_facts.h"

#include <algorithm>
#include <limits>
#include <set>

#include "ads/breaks.h"
#include "rehearsal/checker/marked_ads.h"
#include "util/json.h"

namespace touchline::rehearsal {

namespace {

bool overlaps(const wire::fault& fault, millis from_ms, millis to_ms) {
  return fault.from_ms() <= to_ms && (!fault.has_until_ms() || from_ms <= fault.until_ms());
}

}  // namespace

void match_facts::apply(const wire::update& update) {
  if (update.has_start_ms()) {
    start_ms_ = update.start_ms();
  } else if (update.has_segment()) {
    segments_.push_back(update.segment());
  } else if (update.has_incident()) {
    apply(update.incident());
  } else if (update.has_ad_break()) {
    apply(update.ad_break());
  } else if (update.has_feed_ended()) {
    feed_ended_ = true;
  } else if (update.has_fault()) {
    faults_[update.fault().id()] = update.fault();
    find_outages();
  }
}

void match_facts::apply(const wire::incident& incident) {
  const util::json event = util::json::parse(incident.json());
  known_incident known{.seq = incident.seq(),
                       .home = incidents_.empty() ? 0 : incidents_.back().home,
                       .away = incidents_.empty() ? 0 : incidents_.back().away};
  for (const auto& [key, value] : event.items()) {
    known.fields.emplace_back(key, util::dump(value));
  }
  if (event.at("type") == "goal") {
    known.counts_for = event.at("team");
    ++(known.counts_for == "home" ? known.home : known.away);
  } else if (event.at("type") == "retract") {
    const auto cancelled =
        std::ranges::find(incidents_, event.at("ref").get<std::uint64_t>(), &known_incident::seq);
    if (cancelled != incidents_.end() && !cancelled->counts_for.empty()) {
      --(std::exchange(cancelled->counts_for, {}) == "home" ? known.home : known.away);
    }
  }
  incidents_.push_back(std::move(known));
}

void match_facts::apply(const wire::ad_break& pause) {
  awaits_break_ = pause.asking();
  if (pause.creatives_s().empty()) {
    return;
  }
  advertising_.set_slots_per_segment(segment_period_ms / 1000);
  advertising_.set_slot_s(1);
  for (int index = advertising_.creatives_size(); index < pause.creatives_s_size(); ++index) {
    model::creative& added = *advertising_.add_creatives();
    added.set_name(creative_name(index));
    added.set_slots(pause.creatives_s(index));
    added.add_page_hashes();  // or it would count as withdrawn
  }
  ads::begin_break(advertising_, {pause.first_segment(), pause.duration_ms()});
  breaks_.push_back(advertising_.latest_break());
}

const model::ad_break* match_facts::break_of(segment_number number) const {
  const auto found =
      std::ranges::find_if(breaks_, [number](const auto& each) { return ads::covers(each, number); });
  return found == breaks_.end() ? nullptr : &*found;
}

std::uint32_t match_facts::steps(millis at_ms, millis step_ms) const {
  return start_ms_ == 0 ? 0 : static_cast<std::uint32_t>(std::max<millis>(at_ms - start_ms_, 0) / step_ms);
}

const wire::segment* match_facts::segment(segment_number number) const {
  return number < segments_.size() ? &segments_[number] : nullptr;
}

segment_number match_facts::first_goal() const {
  const auto goal =
      std::ranges::find_if(incidents_, [](const known_incident& each) { return each.home + each.away > 0; });
  const auto shown = std::ranges::lower_bound(segments_, goal == incidents_.end() ? 0 : goal->seq, {},
                                              &wire::segment::max_feed_seq);
  return shown == segments_.end() ? 0 : shown->number();
}

segment_number match_facts::published_by(millis at_ms) const {
  return static_cast<segment_number>(
      std::ranges::upper_bound(segments_, at_ms, {}, &wire::segment::published_ms) - segments_.begin());
}

bool match_facts::under_fault(node_index node, millis from_ms, millis to_ms) const {
  constexpr millis coming_back_ms = 5000;
  return std::ranges::any_of(faults_, [&](const auto& entry) {
    const wire::fault& fault = entry.second;
    return overlaps(fault, from_ms - coming_back_ms, to_ms) &&
           std::ranges::find(fault.nodes(), node) != fault.nodes().end();
  });
}

bool match_facts::any_under_fault(const std::vector<node_index>& nodes, millis from_ms, millis to_ms) const {
  return std::ranges::any_of(nodes, [&](node_index node) { return under_fault(node, from_ms, to_ms); });
}

bool match_facts::unnamed_origin_under_fault(millis from_ms, millis to_ms) const {
  return std::ranges::any_of(faults_, [&](const auto& entry) {
    return entry.second.on_unnamed_origin() && overlaps(entry.second, from_ms, to_ms);
  });
}

void match_facts::find_outages() {
  constexpr millis recovery_ms = 15'000;
  constexpr millis for_good_ms = std::numeric_limits<millis>::max();
  std::set<millis> changes;
  for (const auto& [id, fault] : faults_) {
    changes.insert({fault.from_ms(), fault.has_until_ms() ? fault.until_ms() : fault.from_ms()});
  }
  outages_.clear();
  for (const millis at_ms : changes) {
    std::set<std::uint32_t> down;
    std::size_t origins = 0;
    for (const auto& [id, fault] : faults_) {
      if (overlaps(fault, at_ms + 1, at_ms)) {
        down.insert(fault.stopped_origins().begin(), fault.stopped_origins().end());
        origins = fault.all_origins();
      }
    }
    if (!down.empty() && 2 * down.size() >= origins) {
      if (outages_.empty() || outages_.back().until_ms < at_ms) {
        outages_.push_back({.from_ms = at_ms});
      }
      outages_.back().until_ms = for_good_ms;
    } else if (!outages_.empty() && outages_.back().until_ms == for_good_ms) {
      outages_.back().until_ms = at_ms + recovery_ms;
    }
  }
}

bool match_facts::origins_lost(millis from_ms, millis to_ms) const {
  return std::ranges::any_of(
      outages_, [&](const outage& each) { return each.from_ms <= to_ms && from_ms <= each.until_ms; });
}

millis match_facts::judged_ms(millis from_ms, millis to_ms) const {
  millis judged = to_ms - from_ms;
  for (const outage& each : outages_) {
    judged -= std::max<millis>(std::min(to_ms, each.until_ms) - std::max(from_ms, each.from_ms), 0);
  }
  return judged;
}

bool match_facts::soon_after_fault(millis at_ms) const {
  constexpr millis aftermath_ms = 30'000;
  return std::ranges::any_of(faults_, [&](const auto& entry) {
    return entry.second.applied_ms() <= at_ms && at_ms <= entry.second.applied_ms() + aftermath_ms;
  });
}

millis stall_ms(const std::vector<millis>& parts_sent_ms, std::size_t parts_kept, millis now_ms) {
  const millis next_sent_ms = parts_kept < parts_sent_ms.size() ? parts_sent_ms[parts_kept] : now_ms;
  return next_sent_ms - parts_sent_ms.at(parts_kept - 1);
}

millis excused_wait_ms(millis stalled_ms) {
  constexpr millis wait_if_gone_ms = 1700;
  constexpr millis wait_if_connected_ms = 4500;
  return std::clamp(stalled_ms, wait_if_gone_ms, wait_if_connected_ms) - wait_if_gone_ms;
}

bool closing_short_is_explained(const match_facts& facts, const std::vector<node_index>& origins,
                                const std::vector<millis>& parts_sent_ms, std::size_t parts_kept,
                                millis now_ms) {
  // The origins wait 4.5 s. The rest is left for the part to reach them.
  constexpr millis late_part_ms = 4000;
  return stall_ms(parts_sent_ms, parts_kept, now_ms) >= late_part_ms ||
         facts.any_under_fault(origins, parts_sent_ms.front(), now_ms);
}

}  // namespace touchline::rehearsal
