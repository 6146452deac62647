#include "rehearsal/report/report.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "overlay/input/picture_choices.h"
#include "rehearsal/checker/good_share.h"
#include "rehearsal/coordinator/local_cdn.h"
#include "rehearsal/report/network_report.h"
#include "rehearsal/report/report_text.h"

namespace touchline::rehearsal {
namespace {

using util::json;

template <class Number>
json or_null(std::optional<Number> value) {
  return value ? json(*value) : json(nullptr);
}

json rounded(std::optional<double> value, double steps = 1000) {
  return value ? json(std::round(*value * steps) / steps) : json(nullptr);
}

double share(std::uint64_t part, std::uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

json percentiles(const histogram& waits) {
  return {{"p50", or_null(waits.quantile(0.5))},
          {"p99", or_null(waits.quantile(0.99))},
          {"p999", or_null(waits.quantile(0.999))},
          {"max", or_null(waits.quantile(1))},
          {"count", waits.count()}};
}

std::optional<millis> worse(std::optional<millis> a, std::optional<millis> b) {
  return a && b ? std::max(a, b) : std::nullopt;
}

std::optional<millis> worst_site_p99_ms(const counters& results) {
  std::optional<millis> worst = 0;
  for (const auto& [site, waits] : results.of(timing::site)) {
    worst = worse(worst, waits.quantile(0.99));
  }
  return worst;
}

/// Null too if nothing was timed under this index.
json quantile_at(const counters& results, timing what, std::uint32_t index, double share_of) {
  const auto found = results.of(what).find(index);
  return found == results.of(what).end() ? json() : or_null(found->second.quantile(share_of));
}

template <class Each>
json series(std::size_t length, Each value_at) {
  json values = json::array();
  for (std::uint32_t index = 0; index < length; ++index) {
    values.push_back(value_at(index));
  }
  return values;
}

template <class Each>
std::uint64_t sum_over_matches(const report_inputs& from, Each value_of) {
  std::uint64_t sum = 0;
  for (const match_run& match : from.matches) {
    sum += value_of(match);
  }
  return sum;
}

json capacity(const report_inputs& from) {
  std::uint32_t largest_machine = 0;
  std::uint64_t largest_site = 0;
  for (site_id site = 0; site < from.context.names.site_count(); ++site) {
    std::uint64_t of_site = 0;
    for (const node_index node : from.context.names.machines(site)) {
      largest_machine = std::max(largest_machine, from.sampled.capacity(node));
      of_site += from.sampled.capacity(node);
    }
    largest_site = std::max(largest_site, of_site);
  }
  return {{"machine", largest_machine}, {"site", largest_site}};
}

std::vector<std::uint64_t> node_messages(const report_inputs& from) {
  std::vector<std::uint64_t> sent(from.sampled.samples().size());
  for (std::size_t second = 0; second < std::min(sent.size(), from.sampled.node_messages().size());
       ++second) {
    sent[second] = std::llround(from.sampled.node_messages()[second]);
  }
  return sent;
}

json unplanned_stops(const report_inputs& from) {
  json all = json::array();
  for (const unplanned_stop& each : from.sampled.stops()) {
    all.push_back({{"node", from.context.names.name(each.node)},
                   {"at_s", each.at_s},
                   {"until_s", or_null(each.until_s)}});
  }
  return all;
}

json by_second(const report_inputs& from) {
  const std::vector<second_sample>& samples = from.sampled.samples();
  const counters& results = from.context.results;
  const auto sampled = [&](auto member) {
    return series(samples.size(), [&](std::uint32_t second) { return samples[second].*member; });
  };
  const auto counted = [&](count what) {
    return series(samples.size(), [&](std::uint32_t second) { return results.at(what, second); });
  };
  json sites = json::object();
  for (site_id site = 0; site < from.context.names.site_count(); ++site) {
    sites[from.context.names.site_name(site)] =
        series(samples.size(), [&](std::uint32_t second) { return samples[second].by_site[site]; });
  }
  return {
      {"viewers", sampled(&second_sample::viewers)},
      {"viewers_by_site", std::move(sites)},
      {"fullest_machine", sampled(&second_sample::fullest_machine)},
      {"machines_over_capacity", sampled(&second_sample::machines_over_capacity)},
      {"answers", counted(count::answers)},
      {"on_time", counted(count::on_time_answers)},
      {"late", counted(count::late)},
      {"late_at_viewer", counted(count::late_at_viewer)},
      {"node_messages", node_messages(from)},
      {"connections", counted(count::connections)},
      {"plain", counted(count::plain)},
      {"joins", counted(count::joins)},
      {"joins_refused", counted(count::joins_refused)},
      {"moves", counted(count::moves)},
      {"from_cdn", counted(count::from_cdn)},
      {"failed_requests", counted(count::failures)},
      {"hedges", counted(count::hedges)},
      {"false_alarms", counted(count::false_alarms)},
      {"shared_queue", from.context.network == nullptr
                           ? json::object()
                           : shared_queue_by_second(from.context.settings, samples, results)},
      {"totals_lag_ms",
       series(samples.size(),
              [&](std::uint32_t second) { return quantile_at(results, timing::totals_lag, second, 1); })},
      {"first_segment_p99_ms", series(samples.size(),
                                      [&](std::uint32_t second) {
                                        return quantile_at(results, timing::first_segment, second, 0.99);
                                      })},
      {"server_cpu_s",
       series(samples.size(), [&](std::uint32_t second) { return rounded(samples[second].server_cpu_s); })},
      {"generator_cpu_s", series(samples.size(), [&](std::uint32_t second) {
         return rounded(samples[second].generator_cpu_s);
       })}};
}

json by_segment(const report_inputs& from) {
  const match_facts& facts = from.context.workers.facts();
  const counters& results = from.context.results;
  const auto timed = [&](timing what, double share_of) {
    return series(facts.segment_count(),
                  [&](std::uint32_t n) { return quantile_at(results, what, n, share_of); });
  };
  return {
      {"at_s",
       series(facts.segment_count(),
              [&](std::uint32_t n) { return from.context.seconds(facts.segment(n)->published_ms()); })},
      {"due", series(facts.segment_count(), [&](std::uint32_t n) { return results.at(count::due, n); })},
      {"good_share", series(facts.segment_count(),
                            [&](std::uint32_t n) { return or_null(good_share(results, n, n + 1)); })},
      {"combinations", series(facts.segment_count(),
                              [&](std::uint32_t n) { return from.context.workers.overlays().servings(n); })},
      {"publish_ms", timed(timing::publish, 1)},
      {"generator_lag_max_ms", timed(timing::loop_lag, 1)},
      {"video_max_ms", timed(timing::promised, 1)},
      {"displaced_p50_ms", timed(timing::displaced, 0.5)},
      {"displaced_max_ms", timed(timing::displaced, 1)},
      {"wait_p50_ms", timed(timing::headline, 0.5)},
      {"wait_p99_ms", timed(timing::headline, 0.99)},
      {"wait_max_ms", timed(timing::headline, 1)}};
}

/// Places whose viewers left silently stay taken for 30 s, and counts are a second old, so only room
/// that is ample and has lasted counts as room.
std::uint64_t joins_refused_with_room(const report_inputs& from) {
  constexpr double ample_share = 0.05;
  const std::vector<second_sample>& samples = from.sampled.samples();
  std::uint64_t refused = 0;
  for (std::uint32_t second = 0; second + 2 < samples.size(); ++second) {
    const bool room =
        std::min(samples[second].max_free_share, samples[second + 2].max_free_share) > ample_share;
    refused += room ? from.context.results.at(count::joins_refused, second) : 0;
  }
  return refused;
}

json last_late_s(const counters& results) {
  const counters::counts& by_second = results.of(count::late);
  return by_second.empty() ? json() : json(std::ranges::max(by_second | std::views::keys));
}

json happenings(const report_inputs& from) {
  constexpr double settled_s = 10;
  const std::vector<second_sample>& samples = from.sampled.samples();
  json all = json::array();
  for (const happening_record& each : from.history) {
    json& entry =
        all.emplace_back(json{{"do", name_of(each.what)},
                              {"target", each.target},
                              {"at_s", rounded(each.at_s)},
                              {"until_s", rounded(std::min(each.until_s, std::optional(from.played_s)))},
                              {"from_outside", each.from_outside}});
    // A sample shows the answers of about a second before it.
    const auto later = static_cast<std::size_t>(std::ceil(each.at_s + settled_s)) + 1;
    if (hits_machines(each.what) && later < samples.size()) {
      entry["fullest_machine_after_10_s"] = samples[later].fullest_machine;
      entry["machines_over_capacity_after_10_s"] = samples[later].machines_over_capacity;
    }
  }
  return all;
}

json generator(const report_inputs& from) {
  const std::vector<second_sample>& samples = from.sampled.samples();
  const audience_now last = from.context.workers.audience();
  const std::uint64_t checked = from.context.results.total(count::proofs_checked);
  const std::uint64_t overlays =
      sum_over_matches(from, [](const match_run& match) { return match.workers.overlays().overlays(); });
  return {{"workers", from.workers},
          {"cpu_s",
           rounded(samples.empty() ? 0 : samples.back().generator_cpu_s - samples.front().generator_cpu_s)},
          {"loop_lag_ms", percentiles(from.context.results.total(timing::loop_lag))},
          {"distinct_overlays", overlays},
          {"proofs_checked", checked},
          {"proofs_checked_share", rounded(share(checked, overlays))},
          {"wait_clock_error_ms", last.server_clock_error_ms},
          {"from_publish_clock_error_ms", last.clock_error_ms}};
}

/// Empty if there is no ladder.
json ladder(const report_inputs& from) {
  const counters& results = from.context.results;
  const std::vector<ingest::rung>& rungs = from.context.settings.ladder.rungs;
  json answers = json::object();
  for (std::uint32_t index = 0; index < rungs.size(); ++index) {
    answers[std::to_string(rungs[index].height) + (rungs[index].hevc ? ":hevc" : "")] =
        results.at(count::renditions, index);
  }
  return rungs.empty() ? json::object()
                       : json{{"answers_by_height", std::move(answers)},
                              {"other_rendition", results.total(count::other_rendition)},
                              {"lowered_by_edges", results.total(count::lowered_by_edges)},
                              {"filled_in_by_origins", results.total(count::filled_in_by_origins)},
                              {"commentary_answers", results.total(count::commentary_answers)},
                              {"decoded", results.total(count::decoded)},
                              {"decoded_whole", results.total(count::decoded_whole)}};
}

json findings(const counters& results) {
  json all = json::array();
  for (const counters::note& note : results.notes()) {
    all.push_back({{"kind", topic_names.at(static_cast<std::size_t>(note.about))}, {"detail", note.text}});
  }
  return all;
}

json violations(const counters& results) {
  json counts = json::object();
  for (std::size_t kind = 0; kind < violation_kinds; ++kind) {
    counts[topic_names.at(kind)] = results.found(static_cast<topic>(kind));
  }
  return counts;
}

json shortfalls(const counters& results) {
  json counts = json::object();
  for (std::uint32_t kind = 0; kind < shortfall_names.size(); ++kind) {
    counts[shortfall_names.at(kind)] = results.at(count::shortfalls, kind);
  }
  return counts;
}

json other_answers(const counters& results) {
  const counters::counts& by_status = results.of(count::undelivered);
  json counts = json::object();
  for (const auto& [status, amount] : std::map(by_status.begin(), by_status.end())) {
    counts[status == 0 ? "none" : std::to_string(status)] = amount;
  }
  return counts;
}

json impressions(const report_inputs& from) {
  std::optional<std::uint64_t> counted = 0;
  millis lag_max_ms = 0;
  std::size_t sessions_checked = 0;
  for (const match_run& match : from.matches) {
    const impression_audit& audit = match.totals.audit();
    counted =
        counted && audit.latest() != nullptr ? std::optional(*counted + audit.latest()->total) : std::nullopt;
    lag_max_ms = std::max(lag_max_ms, audit.lag_max_ms());
    sessions_checked += audit.sessions_checked();
  }
  return {{"acknowledged", from.context.results.total(count::acknowledged)},
          {"confirmed", from.context.results.total(count::confirmed_at)},
          {"counted", or_null(counted)},
          {"lag_max_s", static_cast<double>(lag_max_ms) / 1000},
          {"sessions_checked", sessions_checked}};
}

json ad_figures(const report_inputs& from) {
  const counters& results = from.context.results;
  const totals_reading* totals = from.matches.front().totals.audit().latest();
  return longest_break_s(from.context.settings) == 0
             ? json::object()
             : json{{"answers", results.total(count::ad_answers)},
                    {"missed", results.total(count::ads_missed)},
                    {"acknowledged", ads_acknowledged(from.context.workers.facts(), results)},
                    {"counted", totals != nullptr ? json(totals->ads) : json()}};
}

json picture_figures(const report_inputs& from) {
  const counters& results = from.context.results;
  if (!from.context.settings.match.pictures) {
    return json::object();
  }
  json figures{{"fallbacks", results.total(count::picture_fallbacks)}};
  for (const auto each : {picture_choice::cards, picture_choice::moments, picture_choice::clean}) {
    figures[std::string(overlay::name_of(each))] = {
        {"with_cards", results.at(count::with_cards, static_cast<std::uint32_t>(each))},
        {"clean", results.at(count::clean_pictures, static_cast<std::uint32_t>(each))}};
  }
  return figures;
}

json cdn_figures(const report_inputs& from) {
  const counters& results = from.context.results;
  json figures = from.context.cdn != nullptr ? from.context.cdn->pulls() : json::object();
  if (from.context.cdn != nullptr || results.total(count::from_cdn) > 0) {
    figures.update({{"answers", results.total(count::from_cdn)},
                    {"failures", results.total(count::cdn_failures)},
                    {"stranded", results.total(count::stranded)}});
  }
  return figures;
}

}  // namespace

std::optional<millis> worst_window_p99_ms(const counters& results, segment_number segments) {
  std::optional<millis> worst = 0;
  for (segment_number first = 0; first == 0 || first + window_segments <= segments; ++first) {
    worst = worse(worst, results.span(timing::headline, first, first + window_segments).quantile(0.99));
  }
  return worst;
}

json make_report(const report_inputs& from) {
  const counters& results = from.context.results;
  const std::vector<second_sample>& samples = from.sampled.samples();
  const auto timed = [&](timing what) { return percentiles(results.total(what)); };
  const segment_number segments = from.context.workers.facts().segment_count();
  const std::uint64_t due = results.total(count::due);
  const auto servings = static_cast<double>(
      sum_over_matches(from, [](const match_run& match) { return match.workers.overlays().servings(); }));
  const std::vector<std::uint64_t> messages = node_messages(from);
  const std::optional<double> composites = from.sampled.composites();
  return {
      {"format", 1},
      {"scenario", scenario_json(from.context.settings)},
      {"match", from.context.match},
      {"complete", from.failure.empty()},
      {"failure", from.failure},
      {"played_s", rounded(from.played_s, 10)},
      {"start_ms", from.context.workers.facts().start_ms()},
      {"parts", from.context.settings.match.parts},
      {"worst_window_p99_ms", due == 0 ? json() : or_null(worst_window_p99_ms(results, segments))},
      {"good_share", or_null(good_share(results, 0, segments))},
      {"worst_window_good_share", or_null(worst_window_good_share(results, segments))},
      {"wanted", results.total(count::wanted)},
      {"shortfalls", shortfalls(results)},
      {"wait_ms", timed(timing::site)},
      {"worst_site_p99_ms", or_null(worst_site_p99_ms(results))},
      {"from_publish_p99_ms", timed(timing::from_publish)["p99"]},
      {"displaced_max_ms", timed(timing::displaced)["max"]},
      {"displaced_viewers", results.total(count::displaced)},
      {"bystanders_hurt", results.found(topic::bystander)},
      {"first_segment_p99_ms", timed(timing::first_segment)["p99"]},
      {"due", due},
      {"on_time_share", share(results.total(count::on_time), due)},
      {"plain_share", share(results.total(count::plain), results.total(count::answers))},
      {"late", results.total(count::late)},
      {"late_at_viewer", results.total(count::late_at_viewer)},
      {"last_late_s", last_late_s(results)},
      {"joins_refused", results.total(count::joins_refused)},
      {"joins_refused_with_room", joins_refused_with_room(from)},
      {"peak_viewers", samples.empty() ? 0 : std::ranges::max(samples, {}, &second_sample::viewers).viewers},
      {"capacity", capacity(from)},
      {"impressions", impressions(from)},
      {"composites_per_combination",
       rounded(composites && servings > 0 ? std::optional(*composites / servings) : std::nullopt)},
      {"server_cpu_s", rounded(from.sampled.server_cpu_s())},
      {"server_rss_mib", rounded(from.sampled.server_rss_mib(), 10)},
      {"violations", violations(results)},
      {"answers", results.total(count::answers)},
      {"plain_answers", results.total(count::plain)},
      {"answers_without_preferences", results.total(count::without_preferences)},
      {"other_answers", other_answers(results)},
      {"moves", results.total(count::moves)},
      {"segments_closed_short", results.total(count::closed_short)},
      {"ladder", ladder(from)},
      {"connections", results.total(count::connections)},
      {"node_messages", {{"total", std::reduce(messages.begin(), messages.end())}}},
      {"hedges", results.total(count::hedges)},
      {"false_alarms", results.total(count::false_alarms)},
      {"shared_queue", from.context.network == nullptr
                           ? json::object()
                           : shared_queue_figures(from.context.settings, samples, results)},
      {"cdn", cdn_figures(from)},
      {"ads", ad_figures(from)},
      {"pictures", picture_figures(from)},
      {"video_wait_ms", timed(timing::video)},
      {"stock_wait_ms", timed(timing::stock)},
      {"slow_wait_ms", timed(timing::slow)},
      {"rewind_wait_ms", timed(timing::rewound)},
      {"rewind_first_picture_ms", timed(timing::rewind_start)},
      {"backlog_wait_ms", timed(timing::backlog)},
      {"publish_ms", timed(timing::publish)},
      {"join_ms", timed(timing::join)},
      {"preference_change_ms", timed(timing::change)},
      {"generator", generator(from)},
      {"conditions", from.context.conditions},
      {"happenings", happenings(from)},
      {"unplanned_stops", unplanned_stops(from)},
      {"findings", findings(results)},
      {"by_second", by_second(from)},
      {"by_segment", by_segment(from)},
  };
}

}  // namespace touchline::rehearsal
