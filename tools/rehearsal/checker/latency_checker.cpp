#include "rehearsal/checker/latency_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "player/viewer.h"

namespace touchline::rehearsal {
namespace {

constexpr millis longest_stall_ms = 20'000;
constexpr millis displaced_goal_ms = 600;
constexpr millis settling_ms = 30'000;

bool is_due(const viewer_record& who, const wire::segment& published) {
  return who.habit == manner::live && published.published_ms() >= who.joined_ms && !published.backlog();
}

timing timed_apart(manner habit) {
  return habit == manner::stock ? timing::stock : timing::slow;
}

std::string in_words(const miss& each) {
  switch (each.status) {
    case miss::hedged:
      return "was sent a hedge";
    case miss::told_to_stay:
      return "said to stay";
    case 0:
      return "gave no answer";
    default:
      return fmt::format("gave {}", each.status);
  }
}

/// "; before that, s0-m1 gave 503 at +812 ms, ...", counted from `from_ms`.
std::string tell_misses(const answer_record& answer, millis from_ms, const name_table& names) {
  std::string text;
  for (const miss& each : answer.misses) {
    text += fmt::format("{} {} {} at {:+} ms", text.empty() ? "; before that," : ",", names.name(each.node),
                        in_words(each), each.at_ms - from_ms);
  }
  return text;
}

}  // namespace

std::string describe(const answer_record& answer, const name_table& names, const match_facts& facts) {
  constexpr std::array manners = {"", "stock ", "slow "};
  return fmt::format("segment {} from {} at {:.3f} s, {}session {}", answer.number, names.name(answer.node),
                     static_cast<double>(answer.received_ms - facts.start_ms()) / 1000,
                     manners.at(static_cast<std::size_t>(answer.who->habit)), answer.who->session);
}

void latency_checker::note_arrival(segment_number number, node_index node, millis arrived_ms) {
  if (const auto site = names_.site_of(node)) {
    millis& earliest_ms = arrivals_.try_emplace({number, *site}, arrived_ms).first->second;
    earliest_ms = std::min(earliest_ms, arrived_ms);
  }
}

void latency_checker::time_answer(const answer_record& answer, outcome got) {
  viewer_record& who = *answer.who;
  const wire::segment& published = *facts_.segment(answer.number);
  check_delay(answer, published);
  follow_moves(answer, published);
  const millis taken_ms = answer.received_ms - std::max(published.published_ms(), answer.asked_ms);
  if (who.habit != manner::live) {
    results_.time(timed_apart(who.habit), got == outcome::own_overlay ? taken_ms : never);
  } else if (published.backlog()) {
    results_.time(timing::backlog,
                  got == outcome::own_overlay ? answer.received_ms - published.published_ms() : never);
  } else if (is_due(who, published)) {
    time_due(answer, published, got);
  }
  if (who.answered_ms == 0 && who.habit == manner::live) {
    results_.time(timing::first_segment, answer.received_ms - who.join_sent_ms,
                  facts_.second(who.join_sent_ms));
  }
  who.answered_ms = answer.received_ms;
  who.next = answer.number + 1;
}

millis latency_checker::wanted_ms(const viewer_record& who, const wire::segment& published) const {
  if (who.habit != manner::stock) {
    return std::max(published.published_ms(), who.joined_ms);
  }
  const wire::segment* listed = facts_.segment(published.number() + player::stock_lag_segments);
  return listed == nullptr ? never : std::max(listed->published_ms() + segment_period_ms, who.joined_ms);
}

void latency_checker::check_delay(const answer_record& answer, const wire::segment& published) {
  const viewer_record& who = *answer.who;
  const millis asked_ms = std::max(answer.asked_ms, published.published_ms());
  const millis from_ms = who.habit == manner::slow ? asked_ms : std::min(asked_ms, wanted_ms(who, published));
  if (answer.received_ms - from_ms > promised_video_ms && !facts_.origins_lost(from_ms, answer.received_ms)) {
    results_.find(topic::delay, [&] {
      return fmt::format("{}: it took {} ms; the viewer had been at {}, and its last request took {} ms{}",
                         describe(answer, names_, facts_), answer.received_ms - from_ms,
                         names_.name(who.node), answer.received_ms - answer.sent_ms,
                         tell_misses(answer, from_ms, names_));
    });
  }
}

void latency_checker::follow_moves(const answer_record& answer, const wire::segment& published) {
  viewer_record& who = *answer.who;
  who.catching_up = who.catching_up && answer.asked_ms > published.published_ms();
  if (answer.node == who.node) {
    return;
  }
  results_.add(count::moves, facts_.second(answer.received_ms));
  const bool going_home =
      names_.site_of(answer.node) == who.nearest_site && names_.site_of(who.node) != who.nearest_site;
  if (facts_.under_fault(who.node, std::max(who.answered_ms, who.joined_ms), answer.received_ms)) {
    results_.add(count::displaced, 0, who.displaced_ms == 0 ? 1 : 0);
    who.displaced_ms = answer.received_ms;
    who.catching_up = who.unsettled = true;
  } else if (!who.unsettled && !going_home) {
    hurt(answer, fmt::format("it was moved from {}{}", names_.name(who.node),
                             tell_misses(answer, published.published_ms(), names_)));
  }
  --viewers_[who.node];
  ++viewers_[answer.node];
  who.node = answer.node;
}

void latency_checker::time_due(const answer_record& answer, const wire::segment& published, outcome got) {
  const viewer_record& who = *answer.who;
  const auto arrival =
      arrivals_.find(std::pair(answer.number, names_.site_of(answer.node).value_or(unknown_node)));
  // A site that names no arrival, or one after the answer, is not believed.
  constexpr millis clock_slack_ms = 20;
  const bool by_site = !who.catching_up && arrival != arrivals_.end() &&
                       arrival->second <= answer.received_ms + clock_slack_ms;
  const millis from_publish_ms = answer.received_ms - published.published_ms();
  const millis video_ms = by_site ? answer.received_ms - arrival->second : from_publish_ms;
  const bool arrived = got == outcome::own_overlay;

  count_due(who, answer.number, arrived ? video_ms : never);
  results_.time(timing::video, got == outcome::wrong ? never : video_ms);
  results_.time(timing::from_publish, arrived ? from_publish_ms : never);
  if (who.catching_up) {
    results_.time(timing::displaced, got == outcome::wrong ? never : video_ms, answer.number);
    if (video_ms > displaced_goal_ms) {
      results_.find(topic::displaced, [&] {
        return fmt::format("{}: it waited {} ms{}", describe(answer, names_, facts_), video_ms,
                           tell_misses(answer, published.published_ms(), names_));
      });
    }
  }
  if (got == outcome::plain) {
    hurt(answer, "it was plain");
  } else if (video_ms > on_time_ms) {
    hurt(answer, fmt::format("it waited {} ms", video_ms));
  }
}

void latency_checker::count_due(const viewer_record& who, segment_number number, millis wait_ms) {
  results_.add(count::due, number);
  results_.add(count::on_time, number, wait_ms <= on_time_ms ? 1 : 0);
  results_.time(timing::site, wait_ms, names_.site_of(who.node).value_or(who.nearest_site));
  if (!who.catching_up) {
    results_.time(timing::headline, wait_ms, number);
  }
}

void latency_checker::hurt(const answer_record& answer, const std::string& how) {
  viewer_record& who = *answer.who;
  const bool own_fault = answer.received_ms - who.displaced_ms <= settling_ms ||
                         facts_.under_fault(who.node, answer.sent_ms, answer.received_ms);
  if (!who.hurt && !own_fault && facts_.soon_after_fault(answer.received_ms)) {
    who.hurt = true;
    results_.find(topic::bystander,
                  [&] { return fmt::format("{}: {}", describe(answer, names_, facts_), how); });
  }
}

void latency_checker::time_departure(const answer_record& departure) {
  viewer_record& who = *departure.who;
  --viewers_[who.node];
  const millis patience_ms = promised_video_ms + (who.habit == manner::slow ? longest_stall_ms : 0);
  who.catching_up = facts_.under_fault(who.node, who.answered_ms, departure.received_ms);
  for (; who.next < facts_.segment_count(); ++who.next) {
    const wire::segment& published = *facts_.segment(who.next);
    const millis from_ms = wanted_ms(who, published);
    if (departure.received_ms - from_ms <= patience_ms ||
        facts_.origins_lost(from_ms, departure.received_ms)) {
      return;
    }
    if (is_due(who, published)) {
      count_due(who, who.next, never);
      results_.time(timing::video, never);
      results_.time(timing::from_publish, never);
    }
    if (who.catching_up) {
      results_.time(timing::displaced, never, who.next);
    }
    results_.find(topic::delay, [&] {
      return fmt::format("segment {} had not come after {} ms, session {}, last at {}{}", who.next,
                         departure.received_ms - from_ms, who.session, names_.name(who.node),
                         tell_misses(departure, from_ms, names_));
    });
  }
}

}  // namespace touchline::rehearsal
