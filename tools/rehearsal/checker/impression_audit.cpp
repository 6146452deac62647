#include "rehearsal/checker/impression_audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "ads/tracking.h"
#include "rehearsal/checker/ad_checker.h"
#include "rehearsal/checker/package_checks.h"

namespace touchline::rehearsal {
namespace {

/// Element t is the sum over the ticks before t.
std::vector<std::uint64_t> sums_before(const counters::counts& by_tick) {
  std::vector<std::uint64_t> sums(1);
  for (const auto& [tick, amount] : by_tick) {
    sums.resize(std::max<std::size_t>(sums.size(), tick + 2));
    sums[tick + 1] = amount;
  }
  std::partial_sum(sums.begin(), sums.end(), sums.begin());
  return sums;
}

/// Adjacent runs of one sponsor are joined, so that two spellings of the same impressions compare equal.
std::string spell(const wire::session_record& session) {
  std::string text;
  for (int i = 0; i < session.runs_size(); ++i) {
    const std::uint32_t first = session.runs(i).first();
    while (i + 1 < session.runs_size() && session.runs(i + 1).first() == session.runs(i).last() + 1 &&
           session.runs(i + 1).sponsor() == session.runs(i).sponsor()) {
      ++i;
    }
    text += fmt::format(" {}-{} {};", first, session.runs(i).last(), session.runs(i).sponsor());
  }
  return text;
}

std::optional<wire::session_record> read_runs(std::string_view body) try {
  const util::json response = util::json::parse(body);
  wire::session_record session;
  for (const util::json& runs : {response.at("runs"), response.value("ads", util::json::array())}) {
    for (const util::json& run : runs) {
      wire::run& added = *session.add_runs();
      added.set_first(run.at("first").get<std::uint32_t>());
      added.set_last(run.at("last").get<std::uint32_t>());
      added.set_sponsor(run.contains("creative") ? std::string(ad_run_name)
                                                 : run.at("sponsor").get<std::string>());
    }
  }
  std::ranges::sort(*session.mutable_runs(), {}, &wire::run::first);
  return session;
} catch (const util::json::exception&) {
  return std::nullopt;
}

}  // namespace

bool read_totals(std::string_view body, totals_reading& reading) try {
  const util::json response = util::json::parse(body);
  response.at("total").get_to(reading.total);
  response.at("complete_as_of").get_to(reading.complete_as_of_ms);
  response.at("sponsors").get_to(reading.sponsors);
  response.value("ads", util::json::object()).get_to(reading.ads);
  if (const util::json delivered = response.value("delivered", util::json()); !delivered.is_null()) {
    reading.delivered = delivered.at("total").get<std::uint64_t>();
    if (const util::json redirected = response.value("redirected", util::json()); !redirected.is_null()) {
      *reading.delivered += redirected.at("total").get<std::uint64_t>();
    }
  }
  return true;
} catch (const util::json::exception&) {
  return false;
}

util::json ads_acknowledged(const match_facts& facts, const counters& results) {
  std::vector<std::uint64_t> by_counter;
  for (const auto& [counter, amount] : results.of(count::ad_events)) {
    by_counter.resize(std::max<std::size_t>(by_counter.size(), counter + 1));
    by_counter[counter] = amount;
  }
  return ads::counts_json(facts.advertising(), by_counter);
}

void impression_audit::take(totals_reading reading) {
  std::uint64_t by_sponsor = 0;
  for (const auto& [sponsor, count] : reading.sponsors) {
    by_sponsor += count;
  }
  if (by_sponsor != reading.total) {
    report_violation(fmt::format("{}, but its sponsors add up to {}", describe(reading), by_sponsor));
  }
  if (const auto last = last_at_node_.find(reading.node); last != last_at_node_.end()) {
    const totals_reading& before = readings_[last->second];
    if (reading.total < before.total && before.received_ms < reading.sent_ms &&
        !facts_.under_fault(reading.node, before.sent_ms, reading.received_ms)) {
      report_violation(fmt::format("{}, down from {}", describe(reading), before.total));
    }
  }
  take_lag(reading.sent_ms, reading.complete_as_of_ms, names_.name(reading.node));
  if (!readings_.empty()) {
    readings_.back().sponsors.clear();
    readings_.back().ads.clear();
  }
  last_at_node_[reading.node] = readings_.size();
  readings_.push_back(std::move(reading));
}

void impression_audit::take_silence(millis at_ms) {
  take_lag(at_ms, readings_.empty() ? facts_.start_ms() : readings_.back().complete_as_of_ms,
           "the last node to answer");
}

void impression_audit::take_lag(millis at_ms, millis complete_as_of_ms, std::string_view where) {
  constexpr millis promised_ms = 30'000;
  const millis lag_ms = at_ms - complete_as_of_ms;
  lag_max_ms_ = std::max(lag_max_ms_, lag_ms);
  results_.time(timing::totals_lag, lag_ms, facts_.second(at_ms));
  if (facts_.judged_ms(complete_as_of_ms, at_ms) > promised_ms + slack_ms_) {
    report_violation(
        fmt::format("at {} s the totals of {} were {} ms old", facts_.second(at_ms), where, lag_ms));
  }
}

void impression_audit::conclude(bool has_all_records) {
  const std::vector<std::uint64_t> acknowledged = sums_before(results_.of(count::acknowledged_at));
  const std::vector<std::uint64_t> confirmed = sums_before(results_.of(count::confirmed_at));
  if (has_all_records) {
    check_last();
    check_ads();
    check_delivered();
  }
  for (const totals_reading& reading : readings_) {
    check_bounds(reading, acknowledged, confirmed, has_all_records);
  }
}

void impression_audit::check_bounds(const totals_reading& reading,
                                    const std::vector<std::uint64_t>& acknowledged,
                                    const std::vector<std::uint64_t>& confirmed, bool has_all_records) {
  const auto before = [](const std::vector<std::uint64_t>& sums, std::size_t tick) {
    return sums[std::min(tick, sums.size() - 1)];
  };
  const std::uint64_t min = before(confirmed, facts_.steps(reading.complete_as_of_ms - slack_ms_, tick_ms));
  const std::uint64_t max = before(acknowledged, facts_.steps(reading.received_ms + slack_ms_, tick_ms) + 1);
  if (reading.total < min) {
    report_violation(fmt::format("{}, but {} were confirmed before its complete_as_of, {} ms earlier",
                                 describe(reading), min, reading.received_ms - reading.complete_as_of_ms));
  } else if (has_all_records && reading.total > max) {
    report_violation(fmt::format("{}, but only {} had been acknowledged", describe(reading), max));
  }
}

void impression_audit::check_ads() {
  const util::json owed = ads_acknowledged(facts_, results_);
  if (latest() != nullptr && latest()->ads != owed.get<decltype(totals_reading::ads)>()) {
    report_violation(fmt::format("at the end the ads have {} counted, but {} acknowledged",
                                 util::dump(latest()->ads), util::dump(owed)));
  }
}

/// A crash may lose some, so there is only a ceiling. One more segment can reach each viewer as it leaves.
void impression_audit::check_delivered() {
  const std::uint64_t received = results_.total(count::answers) - results_.total(count::plain) -
                                 results_.total(count::ad_answers) - results_.total(count::clean_pictures) +
                                 results_.total(count::joins);
  const std::uint64_t unacknowledged = received - std::min(received, results_.total(count::acknowledged));
  if (latest() != nullptr && latest()->delivered > unacknowledged) {
    report_violation(fmt::format("at the end {} counted as delivered, but at most {} went unacknowledged",
                                 *latest()->delivered, unacknowledged));
  }
}

void impression_audit::check_last() {
  const std::uint64_t acknowledged = results_.total(count::acknowledged);
  const std::uint64_t confirmed = results_.total(count::confirmed_at);
  const totals_reading last = readings_.empty() ? totals_reading{} : readings_.back();
  if (readings_.empty() || acknowledged != confirmed || acknowledged != last.total) {
    report_violation(fmt::format("at the end {} were acknowledged, {} confirmed and {} counted{}",
                                 acknowledged, confirmed, last.total,
                                 readings_.empty() ? ", and no node gave totals" : ""));
    return;
  }
  for (const model::sponsor& record : names_.catalogue().sponsor_records()) {
    if (const std::string fault = judge_package_totals(names_.catalogue(), record.package(), last.sponsors);
        !fault.empty()) {
      report_violation(fault);
    }
  }
  for (int index = 0; index < names_.catalogue().sponsors_size(); ++index) {
    const std::string& sponsor = names_.catalogue().sponsors(index);
    const std::uint64_t counted = last.sponsors.contains(sponsor) ? last.sponsors.at(sponsor) : 0;
    const std::uint64_t owed = results_.at(count::acknowledged, static_cast<std::uint32_t>(index));
    if (counted != owed) {
      report_violation(
          fmt::format("at the end {} has {} counted, but {} acknowledged", sponsor, counted, owed));
    }
  }
}

void impression_audit::check_session(const wire::session_record& acknowledged, std::string_view body) {
  ++sessions_checked_;
  const std::optional<wire::session_record> counted = read_runs(body);
  if (!counted || spell(*counted) != spell(acknowledged)) {
    report_violation(fmt::format("session {} acknowledged{} but is counted with{}", acknowledged.session(),
                                 spell(acknowledged), counted ? spell(*counted) : " no readable answer"));
  }
}

void impression_audit::report_violation(const std::string& detail) {
  results_.find(topic::impressions, [&] { return detail; });
}

std::string impression_audit::describe(const totals_reading& reading) const {
  return fmt::format("at {} s the total of {} was {}", facts_.second(reading.received_ms),
                     names_.name(reading.node), reading.total);
}

}  // namespace touchline::rehearsal
