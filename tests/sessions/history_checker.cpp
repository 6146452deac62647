#include "sessions/history_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <set>

namespace touchline::testing {

void history_checker::change_sent(const session_claims& session, combination choice,
                                  std::optional<sessions::attempt_id> attempt, millis now_ms) {
  of(session).changes[choice] = {.attempt = attempt, .sent_ms = now_ms};
}

void history_checker::change_over(const session_claims& session, combination choice, millis now_ms) {
  std::optional<millis>& over_ms = of(session).changes.at(choice).over_ms;
  over_ms = std::min(now_ms, over_ms.value_or(now_ms));
}

void history_checker::change_confirmed(const session_claims& session, const sessions::preferences& chosen,
                                       millis started_ms, millis now_ms) {
  if (chosen.version <= confirmed_before(of(session), started_ms) || chosen.version >= 1ULL << 53) {
    report_violation(fmt::format("a change at {} did not get a higher version", started_ms));
  }
  of(session).changes.at(chosen.choice).confirmed = true;
  preferences_seen(session, chosen, started_ms, "a change");
  of(session).confirmed.emplace_back(now_ms, chosen.version);
}

void history_checker::preferences_seen(const session_claims& session, const sessions::preferences& seen,
                                       millis since_ms, std::string_view where) {
  history& past = of(session);
  if (seen.version < confirmed_before(past, since_ms)) {
    report_violation(fmt::format("{} had preferences older than those confirmed before {}", where, since_ms));
  }
  if (past.choices.try_emplace(seen.version, seen.choice).first->second != seen.choice) {
    report_violation(fmt::format("{} had another choice for version {}", where, seen.version));
  }
  if (const auto made = past.changes.find(seen.choice); made != past.changes.end()) {
    made->second.version = std::max(seen.version, made->second.version.value_or(0));
    check_order(past, made->second);
  } else if (seen.version != 0) {
    report_violation(fmt::format("{} had a choice that the viewer never made", where));
  }
}

bool history_checker::change::must_lose_to(const change& other) const {
  const bool earlier_attempt = attempt && other.attempt && attempt->sender == other.attempt->sender &&
                               attempt->number < other.attempt->number;
  return other.confirmed && (earlier_attempt || (over_ms && *over_ms < other.sent_ms));
}

/// Rising versions are not enough: the choice that wins must be the one that the viewer made last.
void history_checker::check_order(const history& past, const change& checked) {
  const auto undoes = [](const change& earlier, const change& later) {
    return earlier.must_lose_to(later) && earlier.version > later.version;
  };
  for (const auto& [choice, other] : past.changes) {
    if (undoes(checked, other) || undoes(other, checked)) {
      report_violation(fmt::format("a change undid a later one: they were sent at {} and {}", checked.sent_ms,
                                   other.sent_ms));
    }
  }
}

void history_checker::ack_sent(const session_claims& session, const impression& seen) {
  of(session).acks[seen.segment].sponsors[seen.version] = seen.sponsor;
}

void history_checker::ack_confirmed(const session_claims& session, segment_number segment,
                                    std::optional<std::uint64_t> version, millis now_ms) {
  const auto found = of(session).acks.find(segment);
  if (found == of(session).acks.end()) {
    report_violation(fmt::format("segment {} was confirmed and never acknowledged", segment));
    return;
  }
  found->second.confirmed_ms = found->second.confirmed_ms.value_or(now_ms);
  if (version) {
    found->second.confirmed_versions.try_emplace(*version, now_ms);
  }
}

void history_checker::runs_seen(const session_claims& session,
                                const std::vector<sessions::impression_run>& runs, millis since_ms) {
  const auto& acks = of(session).acks;
  std::set<segment_number> listed;
  for (const sessions::impression_run& run : runs) {
    for (segment_number segment = run.first; segment <= run.last; ++segment) {
      const auto ack = acks.find(segment);
      if (!listed.insert(segment).second || ack == acks.end() ||
          !may_count_under(ack->second, run.sponsor, since_ms)) {
        report_violation(fmt::format("runs read at {} list segment {} wrongly", since_ms, segment));
      }
    }
  }
  for (const auto& [segment, ack] : acks) {
    if (ack.confirmed_ms && *ack.confirmed_ms < since_ms && !listed.contains(segment)) {
      report_violation(fmt::format("runs read at {} lack segment {}, confirmed at {}", since_ms, segment,
                                   *ack.confirmed_ms));
    }
  }
}

void history_checker::totals_seen(match_id match, const std::vector<std::uint64_t>& by_sponsor,
                                  millis as_of_ms) {
  // The last place is for all sponsors together.
  std::array<std::uint64_t, sim_sponsors + 1> lower{};
  std::array<std::uint64_t, sim_sponsors + 1> upper{};
  for (const auto& [id, past] : sessions_) {
    if (past.match != match) {
      continue;
    }
    for (const auto& [segment, ack] : past.acks) {
      const std::uint64_t due = ack.confirmed_ms && *ack.confirmed_ms < as_of_ms ? 1 : 0;
      ++upper.back();
      lower.back() += due;
      lower[ack.sponsors.begin()->second] += ack.sponsors.size() == 1 ? due : 0;
      for (const auto& [version, sponsor] : ack.sponsors) {
        ++upper[sponsor];
      }
    }
  }
  std::vector<std::uint64_t> counted = by_sponsor;
  counted.resize(sim_sponsors);
  counted.push_back(std::accumulate(by_sponsor.begin(), by_sponsor.end(), std::uint64_t{0}));
  for (std::size_t place = 0; place < counted.size(); ++place) {
    if (counted[place] < lower[place] || counted[place] > upper[place]) {
      report_violation(fmt::format("totals as of {} count {} in place {}, outside {} to {}", as_of_ms,
                                   counted[place], place, lower[place], upper[place]));
    }
  }
}

std::vector<std::uint64_t> history_checker::exact_totals(match_id match) const {
  std::vector<std::uint64_t> by_sponsor(sim_sponsors);
  for (const auto& [id, past] : sessions_) {
    for (const auto& [segment, ack] : past.acks) {
      by_sponsor[ack.sponsors.begin()->second] += past.match == match ? 1 : 0;
    }
  }
  return by_sponsor;
}

void history_checker::report_violation(std::string violation) {
  if (violations_.size() < 3) {
    violations_.push_back(std::move(violation));
  }
}

history_checker::history& history_checker::of(const session_claims& session) {
  const auto [found, is_new] = sessions_.try_emplace(session.session);
  if (is_new) {
    found->second.match = session.match;
    found->second.choices[0] = session.first_choice;
  }
  return found->second;
}

std::uint64_t history_checker::confirmed_before(const history& past, millis when_ms) {
  std::uint64_t highest = 0;
  for (const auto& [confirmed_ms, version] : past.confirmed) {
    highest = std::max(highest, confirmed_ms < when_ms ? version : 0);
  }
  return highest;
}

bool history_checker::may_count_under(const acknowledged& ack, std::uint16_t sponsor, millis since_ms) {
  for (const auto& [version, sent_under] : ack.sponsors) {
    if (sent_under == sponsor) {
      return true;
    }
    const auto confirmed = ack.confirmed_versions.find(version);
    if (confirmed != ack.confirmed_versions.end() && confirmed->second < since_ms) {
      return false;  // this lower version must win
    }
  }
  return false;
}

}  // namespace touchline::testing
