#include "reporting/sponsor_report.h"

#include <fmt/format.h>

#include <cmath>

#include "ctl/operator_client.h"
#include "model/stretches.h"
#include "util/bytes.h"

namespace touchline::reporting {
namespace {

using util::json;

std::vector<span> spans_in(const json& answer) {
  std::vector<span> spans;
  for (const json& each : answer.at("periods")) {
    const char* unnamed = answer.at("periods").size() == 1 ? "whole_match" : "pre_match";
    spans.push_back({each.at("period").is_null() ? unnamed : each.at("period").get<std::string>(),
                     each.at("first"), each.at("segments"), each.at("duration_ms").get<double>() / 1000});
  }
  return spans;
}

std::vector<stretch> timed(const std::vector<double>& by_stretch, const std::vector<span>& spans) {
  const segment_number end = spans.back().first + spans.back().segments;
  std::vector<stretch> stretches;
  for (segment_number first = 0; first < end; first += stretch_segments) {
    const double impressions = stretches.size() < by_stretch.size() ? by_stretch[stretches.size()] : 0;
    stretch& added = stretches.emplace_back(0, impressions / std::min(stretch_segments, end - first));
    for (const span& each : spans) {
      added.from_s +=
          each.seconds * std::min(first - std::min(first, each.first), each.segments) / each.segments;
    }
  }
  return stretches;
}

/// One that has been withdrawn is no longer listed.
void require_sponsor(const json& listed, const std::string& match, const std::string& sponsor) {
  if (!listed.contains(sponsor)) {
    throw std::runtime_error(fmt::format("{} has no sponsor {}. Check the name", match, util::dump(sponsor)));
  }
  if (listed[sponsor].contains("package")) {
    throw std::runtime_error(
        fmt::format("{} is a package. Ask for one of its sponsors", util::dump(sponsor)));
  }
}

double rounded_ratio(double amount, std::uint64_t members) {
  return members == 0 ? 0 : std::round(amount * 100 / static_cast<double>(members)) / 100;
}

}  // namespace

sponsor_report read_report(const ctl::cluster_file& origins, const std::string& match,
                           const std::string& sponsor) {
  const std::string path = "/v1/matches/" + match;
  const auto get = [&](const std::string& rest) { return ctl::request_cluster(origins, "GET", path + rest); };
  const json totals = get("/impressions");
  const json delivered = totals.value("delivered", json());
  const auto billed = totals.at("sponsors").value(sponsor, std::uint64_t{0});
  const auto billed_delivered =
      delivered.is_null() ? 0 : delivered.at("sponsors").value(sponsor, std::uint64_t{0});
  if (billed + billed_delivered == 0) {
    require_sponsor(get("/sponsors").at("sponsors"), match, sponsor);
  }
  const json periods = get("/periods");
  sponsor_report report{.match = match,
                        .id = periods.value("match_id", match_id{0}),
                        .sponsor = sponsor,
                        .audience = audience_tally(spans_in(periods)),
                        .complete_as_of_ms = totals.at("complete_as_of"),
                        .is_final = totals.at("final"),
                        .counts_deliveries = get("").value("compositor", "") == "pixels"};
  const std::vector<span>& spans = report.audience.spans();
  if (spans.empty()) {
    return report;
  }
  std::string target =
      fmt::format("{}/impressions?by=viewer&sponsor={}&cuts=", path, util::percent_encoded(sponsor));
  for (const span& each : std::span(spans).subspan(1)) {
    target += fmt::format("{},", each.first);
  }
  std::vector<double> by_stretch;
  ctl::for_each_page(origins, target, [&](const json& page) {
    const std::vector<double> of_page = page.at("stretches");
    by_stretch.resize(std::max(by_stretch.size(), of_page.size()));
    std::ranges::transform(of_page, by_stretch, by_stretch.begin(), std::plus{});
    for (const json& session : page.at("sessions")) {
      report.audience.add(session);
    }
  });
  report.audience.close();
  report.stretches = timed(by_stretch, spans);

  const row total = report.audience.rows_by({}).front();
  if (total.acknowledged.segments < billed || (report.is_final && total.acknowledged.segments > billed)) {
    throw std::runtime_error(
        fmt::format("the sessions have {} of the sponsor's impressions, but the totals have {}. Try again",
                    total.acknowledged.segments, billed));
  }
  report.deliveries_incomplete =
      report.counts_deliveries && (delivered.is_null() || delivered.value("incomplete", false) ||
                                   (report.is_final && total.delivered.segments != billed_delivered));
  return report;
}

ctl::table report_table(const sponsor_report& report, const std::vector<std::vector<dimension>>& divisions) {
  ctl::table table{{"by", "period", "country", "language", "impressions", "seconds", "members", "frequency",
                    "delivered", "delivered_seconds", "delivered_members"}};
  for (const std::vector<dimension>& division : divisions) {
    std::string name = division.empty() ? "total" : "";
    for (const dimension each : division) {
      name += fmt::format("{}{}", name.empty() ? "" : "+", dimension_names.at(each));
    }
    for (const auto& [labels, acknowledged, delivered] : report.audience.rows_by(division)) {
      const auto if_counted = [&](std::uint64_t figure) {
        return report.counts_deliveries ? json(figure) : json();
      };
      table.rows.push_back({name, labels[period], labels[country], labels[language], acknowledged.segments,
                            std::llround(acknowledged.seconds), acknowledged.members,
                            rounded_ratio(static_cast<double>(acknowledged.segments), acknowledged.members),
                            if_counted(delivered.segments), if_counted(std::llround(delivered.seconds)),
                            if_counted(delivered.members)});
    }
  }
  return table;
}

}  // namespace touchline::reporting
