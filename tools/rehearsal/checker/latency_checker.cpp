#include "rehearsal/checker/latency_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "player/viewer.h"

namespace touchline::rehearsal {
namespace {

constexpr millis max_stall_ms = 20'000;
constexpr millis displaced_goal_ms = 600;
constexpr millis settling_ms = 30'000;

bool is_due(const viewer_record& who, const wire::segment& published) {
  return who.kind == behaviour::live && published.published_ms() >= who.joined_ms && !published.backlog();
}

/// The fourth promise rests on the CDN for those whom it carries, until they have caught up.
bool is_stranded(const viewer_record& who, const wire::segment& published) {
  return published.published_ms() <= who.stranded_ms + (2 * segment_period_ms);
}

timing timed_apart(behaviour kind) {
  return uses_playlist(kind) ? timing::stock : timing::slow;
}

std::optional<shortfall> shortfall_of(const response_record& response, outcome got, bool in_time) {
  if (got == outcome::wrong) {
    return shortfall::wrong;
  }
  if (!in_time) {
    return shortfall::late;
  }
  if (got == outcome::plain) {
    return shortfall::plain;
  }
  return response.overlay->rendition == response.rendition ? std::nullopt
                                                           : std::optional(shortfall::other_rendition);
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
std::string describe_misses(const response_record& response, millis from_ms, const name_table& names) {
  std::string text;
  for (const miss& each : response.misses) {
    text += fmt::format("{} {} {} at {:+} ms", text.empty() ? "; before that," : ",", names.name(each.node),
                        in_words(each), each.at_ms - from_ms);
  }
  return text;
}

}  // namespace

std::string describe(const response_record& response, const name_table& names, const match_facts& facts) {
  constexpr std::array behaviours = {"", "stock ", "slow ", "one-URL "};
  return fmt::format("segment {} from {} at {:.3f} s, {}session {}", response.number,
                     names.name(response.node),
                     static_cast<double>(response.received_ms - facts.start_ms()) / 1000,
                     behaviours.at(static_cast<std::size_t>(response.who->kind)), response.who->session);
}

void latency_checker::note_arrival(segment_number number, node_index node, millis arrived_ms) {
  if (const auto site = names_.site_of(node)) {
    millis& earliest_ms = arrivals_.try_emplace({number, *site}, arrived_ms).first->second;
    earliest_ms = std::min(earliest_ms, arrived_ms);
  }
}

void latency_checker::time_response(const response_record& response, outcome got) {
  if (response.rewound) {
    follow_moves(response, *facts_.segment(response.number));
    time_rewound(response, got);
    return;
  }
  viewer_record& who = *response.who;
  const wire::segment& published = *facts_.segment(response.number);
  count_wanted(results_, response.number, shortfall_of(response, got, check_delay(response, published)));
  if (who.last_response_ms == 0) {
    count_not_admitted(who, who.next);
  }
  follow_moves(response, published);
  const millis taken_ms = response.received_ms - std::max(published.published_ms(), response.wanted_ms);
  if (who.kind != behaviour::live) {
    results_.time(timed_apart(who.kind), got == outcome::own_overlay ? taken_ms : never);
  } else if (published.backlog()) {
    results_.time(timing::backlog,
                  got == outcome::own_overlay ? response.received_ms - published.published_ms() : never);
  } else if (is_due(who, published)) {
    time_due(response, published, got);
  }
  if (who.last_response_ms == 0 && who.kind == behaviour::live) {
    results_.time(timing::first_segment, response.received_ms - who.join_sent_ms,
                  facts_.second(who.join_sent_ms));
  }
  who.last_response_ms = response.received_ms;
  who.next = response.number + 1;
}

void latency_checker::time_rewound(const response_record& response, outcome got) {
  viewer_record& who = *response.who;
  const wire::segment* published = facts_.segment(who.next);
  const millis latest_ms = std::max(who.last_response_ms + segment_period_ms,
                                    published != nullptr ? expected_request_ms(who, *published) : never);
  const millis from_ms = response.departure ? latest_ms : std::min(response.wanted_ms, latest_ms);
  const bool in_time = facts_.judged_ms(from_ms, response.received_ms) <= promised_video_ms;
  if (response.departure && in_time) {
    return;
  }
  const millis taken_ms = response.received_ms - from_ms;
  count_wanted(results_, facts_.published_by(from_ms) - 1, shortfall_of(response, got, in_time));
  results_.time(response.sought ? timing::rewind_start : timing::rewound,
                got == outcome::own_overlay ? taken_ms : never);
  if (!in_time) {
    const std::string stalled = count_late(from_ms, response.received_ms);
    results_.find(topic::delay, [&] {
      return fmt::format("{}: it had gone back, and waited {} ms{}{}", describe(response, names_, facts_),
                         taken_ms, stalled, describe_misses(response, from_ms, names_));
    });
  }
  who.last_response_ms = response.received_ms;
  who.next = response.number + 1;
}

millis latency_checker::expected_request_ms(const viewer_record& who, const wire::segment& published) const {
  if (!uses_playlist(who.kind)) {
    return std::max(published.published_ms(), who.joined_ms);
  }
  const wire::segment* listed = facts_.segment(published.number() + player::stock_lag_segments);
  return listed == nullptr ? never : std::max(listed->published_ms() + segment_period_ms, who.joined_ms);
}

void latency_checker::count_not_admitted(const viewer_record& who, segment_number end) {
  for (end = std::min(end, facts_.segment_count());
       end > 0 && facts_.segment(end - 1)->published_ms() >= who.first_join_sent_ms; --end) {
    count_wanted(results_, end - 1, shortfall::not_admitted);
  }
}

/// It is the viewer's doing if its stalls explain all the excess. One that has fallen far behind also needs
/// time to catch up, so half of a long wait is enough. A brief stall excuses nothing.
std::string latency_checker::count_late(millis from_ms, millis until_ms) {
  results_.add(count::late, facts_.second(until_ms));
  const millis wait_ms = facts_.judged_ms(from_ms, until_ms);
  const millis stalled_ms = stalls_.between(from_ms, until_ms);
  if (stalled_ms < std::max(on_time_ms, std::min(wait_ms - promised_video_ms, wait_ms / 2))) {
    return "";
  }
  results_.add(count::late_at_viewer, facts_.second(until_ms));
  return fmt::format(", of which the viewer's own process was stalled for {}", stalled_ms);
}

bool latency_checker::check_delay(const response_record& response, const wire::segment& published) {
  const viewer_record& who = *response.who;
  const millis wanted_ms = std::max(response.wanted_ms, published.published_ms());
  const millis from_ms =
      who.kind == behaviour::slow ? wanted_ms : std::min(wanted_ms, expected_request_ms(who, published));
  results_.time(timing::promised, response.received_ms - from_ms, response.number);
  const bool in_time = facts_.judged_ms(from_ms, response.received_ms) <= promised_video_ms;
  if (!in_time && is_stranded(who, published)) {
    results_.add(count::stranded);
  } else if (!in_time) {
    const std::string stalled = count_late(from_ms, response.received_ms);
    results_.find(topic::delay, [&] {
      return fmt::format("{}: it took {} ms{}; the viewer had been at {}, and its last request took {} ms{}",
                         describe(response, names_, facts_), response.received_ms - from_ms, stalled,
                         names_.name(who.node), response.received_ms - response.sent_ms,
                         describe_misses(response, from_ms, names_));
    });
  }
  return in_time;
}

void latency_checker::follow_moves(const response_record& response, const wire::segment& published) {
  viewer_record& who = *response.who;
  who.catching_up = who.catching_up && response.wanted_ms > published.published_ms();
  if (response.node == who.node) {
    return;
  }
  results_.add(count::moves, facts_.second(response.received_ms));
  const bool going_home =
      names_.site_of(response.node) == who.nearest_site && names_.site_of(who.node) != who.nearest_site;
  if (facts_.under_fault(who.node, std::max(who.last_response_ms, who.joined_ms), response.received_ms)) {
    results_.add(count::displaced, 0, who.displaced_ms == 0 ? 1 : 0);
    who.displaced_ms = response.received_ms;
    who.catching_up = who.unsettled = true;
  } else if (!who.unsettled && !going_home) {
    hurt(response, fmt::format("it was moved from {}{}", names_.name(who.node),
                               describe_misses(response, published.published_ms(), names_)));
  }
  --viewers_[who.node];
  ++viewers_[response.node];
  who.node = response.node;
}

void latency_checker::time_due(const response_record& response, const wire::segment& published, outcome got) {
  const viewer_record& who = *response.who;
  const auto arrival =
      arrivals_.find(std::pair(response.number, names_.site_of(response.node).value_or(unknown_node)));
  // A site that names no arrival, or one after the answer, is not believed. Nor does its late arrival there
  // shorten the wait for video that broke the promise.
  constexpr millis clock_slack_ms = 20;
  const bool by_site = !who.catching_up && arrival != arrivals_.end() &&
                       arrival->second <= response.received_ms + clock_slack_ms &&
                       facts_.judged_ms(published.published_ms(), response.received_ms) <= promised_video_ms;
  const millis from_publish_ms = response.received_ms - published.published_ms();
  const millis video_ms = by_site ? response.received_ms - arrival->second : from_publish_ms;
  const bool arrived = got == outcome::own_overlay;

  count_due(who, response.number, arrived ? video_ms : never);
  results_.add(count::on_time_answers, facts_.second(response.received_ms),
               arrived && video_ms <= on_time_ms ? 1 : 0);
  results_.time(timing::video, got == outcome::wrong ? never : video_ms);
  results_.time(timing::from_publish, arrived ? from_publish_ms : never);
  if (who.catching_up) {
    results_.time(timing::displaced, got == outcome::wrong ? never : video_ms, response.number);
    if (video_ms > displaced_goal_ms) {
      results_.find(topic::displaced, [&] {
        return fmt::format("{}: it waited {} ms{}", describe(response, names_, facts_), video_ms,
                           describe_misses(response, published.published_ms(), names_));
      });
    }
  }
  if (got == outcome::plain) {
    hurt(response, "it was plain");
  } else if (video_ms > on_time_ms) {
    hurt(response, fmt::format("it waited {} ms", video_ms));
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

void latency_checker::hurt(const response_record& response, const std::string& how) {
  viewer_record& who = *response.who;
  const bool own_fault = response.received_ms - who.displaced_ms <= settling_ms ||
                         facts_.under_fault(who.node, response.sent_ms, response.received_ms);
  if (!who.hurt && !own_fault && facts_.soon_after_fault(response.received_ms)) {
    who.hurt = true;
    results_.find(topic::bystander,
                  [&] { return fmt::format("{}: {}", describe(response, names_, facts_), how); });
  }
}

void latency_checker::time_departure(const response_record& departure) {
  viewer_record& who = *departure.who;
  if (who.joined_ms == 0) {
    count_not_admitted(who, facts_.published_by(departure.received_ms));
    return;
  }
  if (who.last_response_ms == 0) {
    count_not_admitted(who, who.next);
  }
  --viewers_[who.node];
  if (departure.rewound) {
    time_rewound(departure, outcome::plain);
    return;
  }
  const millis timeout_ms = promised_video_ms + (who.kind == behaviour::slow ? max_stall_ms : 0);
  who.catching_up = facts_.under_fault(who.node, who.last_response_ms, departure.received_ms);
  for (; who.next < facts_.segment_count(); ++who.next) {
    const wire::segment& published = *facts_.segment(who.next);
    const millis from_ms = expected_request_ms(who, published);
    if (facts_.judged_ms(from_ms, departure.received_ms) <= timeout_ms) {
      return;
    }
    count_wanted(results_, who.next, shortfall::late);
    if (is_due(who, published)) {
      count_due(who, who.next, never);
      results_.time(timing::video, never);
      results_.time(timing::from_publish, never);
    }
    if (who.catching_up) {
      results_.time(timing::displaced, never, who.next);
    }
    results_.time(timing::promised, departure.received_ms - from_ms, who.next);
    if (is_stranded(who, published)) {
      results_.add(count::stranded);
      continue;
    }
    const std::string stalled = count_late(from_ms, departure.received_ms);
    results_.find(topic::delay, [&] {
      return fmt::format("segment {} had not come after {} ms{}, session {}, last at {}{}", who.next,
                         departure.received_ms - from_ms, stalled, who.session, names_.name(who.node),
                         describe_misses(departure, from_ms, names_));
    });
  }
}

}  // namespace touchline::rehearsal
