#include "rehearsal/report/report_text.h"

#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace touchline::rehearsal {
namespace {

constexpr std::array<std::string_view, 14> left_out = {"unplanned_stops", "failure",
                                                       "format",          "match",
                                                       "start_ms",        "scenario",
                                                       "conditions",      "happenings",
                                                       "findings",        "by_second",
                                                       "by_segment",      "violations",
                                                       "complete",        "worst_window_p99_ms"};

std::string in_words(const util::json& value) {
  if (value.is_number_float()) {
    return fmt::format("{:.6g}", value.get<double>());
  }
  if (!value.is_object()) {
    return util::dump(value);
  }
  std::vector<std::string> members;
  for (const auto& [key, member] : value.items()) {
    members.push_back(member.is_object() ? fmt::format("{} ({})", key, in_words(member))
                                         : fmt::format("{} {}", key, in_words(member)));
  }
  return fmt::format("{}", fmt::join(members, ", "));
}

util::json happening_json(const happening& each) {
  util::json entry = {{"at_s", each.at_s}, {"do", name_of(each.what)}};
  if (each.target != target_kind::none) {
    entry["target"] = target_name(each);
  }
  if (each.for_s) {
    entry["for_s"] = *each.for_s;
  }
  if (each.what == action::clock) {
    entry["by_s"] = each.by_s;
  }
  if (each.what == action::squeeze) {
    entry["mbit_s"] = each.mbit_s;
  }
  if (each.share > 0) {
    entry["share"] = each.share;
  }
  if (each.viewers > 0) {
    entry["viewers"] = each.viewers;
  }
  return entry;
}

}  // namespace

util::json scenario_json(const scenario& settings) {
  const auto& [name, seed, duration_s, network, match, ladder, other_matches, population, happenings] =
      settings;
  util::json curve = util::json::array();
  for (const audience_point& point : population.viewers) {
    curve.push_back({point.at_s, point.viewers});
  }
  util::json list = util::json::array();
  std::ranges::transform(happenings, std::back_inserter(list), happening_json);
  return {{"name", name},
          {"seed", seed},
          {"duration_s", duration_s},
          {"network",
           {{"sites", network.sites},
            {"machines_per_site", network.machines_per_site},
            {"capacity", network.capacity},
            {"rtt_ms", {network.min_rtt_ms, network.max_rtt_ms}},
            {"viewer_rtt_ms", network.viewer_rtt_ms},
            {"link_mbit_s", network.link_mbit_s},
            {"packets_s", network.packets_s},
            {"shared_mbit_s", network.shared_mbit_s},
            {"shared_queue_ms", network.shared_queue_ms},
            {"shared_by_nodes", network.shared_by_nodes},
            {"other_downloads", network.other_downloads},
            {"viewer_mbit_s", {network.min_viewer_mbit_s, network.max_viewer_mbit_s}},
            {"links_stated", network.links_stated},
            {"cdn", network.cdn},
            {"https", network.https}}},
          {"match",
           {{"segment_bytes", {match.min_segment_bytes, match.max_segment_bytes}},
            {"cost", match.cost},
            {"parts", match.parts},
            {"ladder", rung_names(ladder)},
            {"commentaries", ladder.commentaries},
            {"hdr", std::string(absl::StripSuffix(model::video_range_Name(ladder.range), "_range"))},
            {"surround", ladder.surround},
            {"pixels", match.pixels},
            {"encrypted", match.encrypted},
            {"other_matches", other_matches},
            {"languages", match.languages},
            {"stats", match.stats},
            {"sponsors", match.sponsors},
            {"tracking_hz", match.tracking_hz},
            {"incidents_per_minute", match.incidents_per_minute},
            {"late_incident_share", match.late_incident_share},
            {"retracted_goal_share", match.retracted_goal_share},
            {"feed_lead_ms", match.feed_lead_ms}}},
          {"audience",
           {{"viewers", curve},
            {"site_skew", population.site_skew},
            {"choice_skew", population.choice_skew},
            {"local_taste", population.local_taste},
            {"changes_per_hour", population.changes_per_hour},
            {"rendition_changes_per_hour", population.rendition_changes_per_hour},
            {"other_device_share", population.other_device_share},
            {"leaves_per_hour", population.leaves_per_hour},
            {"clean_share", population.clean_share},
            {"moments_share", population.moments_share},
            {"playlist_share", population.playlist_share},
            {"one_url_share", population.one_url_share},
            {"slow_share", population.slow_share},
            {"rewind_share", population.rewind_share},
            {"repeat_ack_share", population.repeat_ack_share}}},
          {"happening", list}};
}

int exit_status(const util::json& report) {
  if (std::ranges::any_of(report["violations"], [](const util::json& count) { return count != 0; })) {
    return 1;
  }
  return report["complete"] == true ? 0 : 2;
}

std::string report_summary(const util::json& report) {
  std::string text;
  const auto line = [&](std::string_view key, std::string_view value) {
    text += fmt::format("{:<28} {}\n", key, value);
  };
  for (const auto& [key, value] : report.items()) {
    const bool untimed = value.is_object() && value.value("count", -1) == 0;
    if (std::ranges::count(left_out, key) == 0 && !untimed && !(value.is_object() && value.empty())) {
      line(key, in_words(value));
    }
  }
  for (const util::json& condition : report["conditions"]) {
    line("condition", condition.get<std::string>());
  }
  const int parts = report.value("parts", 1);
  line("worst_window_p99_ms",
       in_words(report["worst_window_p99_ms"]) +
           (parts > 1 ? fmt::format("  (the headline, with {} parts, from the last)", parts)
                      : "  (the headline)"));
  line("violations", in_words(report["violations"]));
  return text;
}

}  // namespace touchline::rehearsal
