#include "reporting/sponsor_page.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>

#include "charts/plot.h"
#include "embedded/report_style.h"

namespace touchline::reporting {
namespace {

using charts::escape_html;

std::string whole(auto number) {
  return fmt::to_string(fmt::group_digits(static_cast<std::uint64_t>(std::llround(number))));
}

double per_member(auto amount, const figures& of) {
  return static_cast<double>(amount) / static_cast<double>(std::max<std::uint64_t>(of.members, 1));
}

std::string in_words(const std::string& label) {
  return absl::StrReplaceAll(label, {{"pre_match", "before the match"}, {"_", " "}});
}

std::string tiles(const sponsor_report& report) {
  const auto [labels, acknowledged, delivered] = report.audience.rows_by({}).front();
  std::string html;
  const auto add = [&](std::string_view name, const std::string& figure) {
    html += fmt::format("<div><small>{}</small><strong>{}</strong></div>", name, figure);
  };
  add("Seconds on screen", whole(acknowledged.seconds));
  add("Members reached", whole(acknowledged.members));
  add("Seconds a member", whole(per_member(acknowledged.seconds, acknowledged)));
  add("Impressions", whole(acknowledged.segments));
  add("Frequency", fmt::format("{:.1f}", per_member(acknowledged.segments, acknowledged)));
  if (report.counts_deliveries) {
    add("Seconds delivered besides", whole(delivered.seconds));
  }
  return html;
}

std::string timeline(const sponsor_report& report) {
  std::vector<charts::plot_band> play;
  double end_s = 0;
  for (const span& each : report.audience.spans()) {
    if (!each.period.ends_with("_match") && !each.period.ends_with("_time")) {
      play.push_back({in_words(each.period), end_s, end_s + each.seconds});
    }
    end_s += each.seconds;
  }
  charts::plot_line line{.name = "average over each stretch of the bill"};
  for (std::size_t index = 0; index < report.stretches.size(); ++index) {
    const stretch& each = report.stretches[index];
    line.at_s.insert(
        line.at_s.end(),
        {each.from_s, index + 1 < report.stretches.size() ? report.stretches[index + 1].from_s : end_s});
    line.values.insert(line.values.end(), 2, each.screens);
  }
  return charts::draw({"Screens showing the sponsor", {line}}, play, std::max(end_s, 1.0));
}

std::string reach_curve(const sponsor_report& report) {
  constexpr int steps = 200;
  const std::vector<double> seconds = report.audience.seconds_by_member();
  const double longest_s = seconds.empty() ? 1 : seconds.back();
  charts::plot_line line{.name = "members"};
  for (int step = 0; step <= steps; ++step) {
    line.at_s.push_back(longest_s * step / steps);
    line.values.emplace_back(seconds.end() - std::ranges::lower_bound(seconds, line.at_s.back()));
  }
  return charts::draw({"Members who saw it for at least this long", {line}}, {}, longest_s);
}

std::string table_by(const sponsor_report& report, dimension divided) {
  const std::vector<row> rows = report.audience.rows_by({divided});
  double most_s = 1;
  for (const row& each : rows) {
    most_s = std::max(most_s, each.acknowledged.seconds);
  }
  std::string html = fmt::format(
      "<section><h2>By {}</h2><table><tr><td><td><th>Seconds<th>Members<th>Impressions<th>Frequency{}",
      dimension_names.at(divided),
      report.counts_deliveries ? "<th>Delivered: seconds<th>Delivered: members" : "");
  for (const auto& [labels, acknowledged, delivered] : rows) {
    html += fmt::format(R"(<tr><th>{}<td><i style="width:{:.1f}%"></i><td>{}<td>{}<td>{}<td>{:.1f})",
                        escape_html(in_words(labels.at(divided))), 100 * acknowledged.seconds / most_s,
                        whole(acknowledged.seconds), whole(acknowledged.members),
                        whole(acknowledged.segments), per_member(acknowledged.segments, acknowledged));
    html += report.counts_deliveries
                ? fmt::format("<td>{}<td>{}\n", whole(delivered.seconds), whole(delivered.members))
                : "\n";
  }
  return html + "</table></section>\n";
}

std::string proof_figure(const proof_frame& proof) {
  return proof.jpeg.empty()
             ? ""
             : fmt::format(
                   R"(<figure><h2>On screen</h2><img alt="A frame of the match" src="data:image/jpeg;base64,{}"><figcaption>{}</figcaption></figure>)",
                   absl::Base64Escape(proof.jpeg), escape_html(proof.caption));
}

}  // namespace

std::string standing_of(const sponsor_report& report) {
  std::string standing =
      report.is_final
          ? "These figures are final, and add up to the bill."
          : fmt::format("These figures are not final. They hold all that was confirmed before {:%F %T} UTC.",
                        fmt::gmtime(std::time_t{report.complete_as_of_ms / 1000}));
  standing += report.deliveries_incomplete ? " Those for delivered segments are incomplete." : "";
  if (const std::size_t unnamed = report.audience.unnamed_sessions(); unnamed > 1) {
    standing += fmt::format(
        " It is not known whose {} of the sessions were, so a count of members may be too high by up to {}.",
        unnamed, unnamed - 1);
  }
  return standing;
}

std::string sponsor_page(const sponsor_report& report, const proof_frame& proof) {
  return fmt::format(
      R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>{sponsor} in {match}</title><style>{style}</style>
<header><h1>Sponsor's report: <bdi>{sponsor}</bdi> in {match}</h1><p>{standing}</p></header>
<div id="tiles">{tiles}</div>
<div id="plots">{figures}
<figure><h2>What is counted</h2>
<p>An <b>impression</b> is one segment of video that showed the sponsor, and that the viewer's player acknowledged. None is counted twice.
<p><b>Seconds</b> are impressions times the mean length of their period's segments.
<p><b>Members</b> are counted once in each row, on however many screens they watched. One member can be in several rows, so these do not add up to the total.
<p><b>Frequency</b> is the impressions for each member reached.
<p><b>Delivered</b> segments reached a player that did not acknowledge them, such as a television's own. They are in no other figure.
<p>A viewer's <b>language</b> is the one that they joined with.</figure></div>
{tables}</html>
)",
      fmt::arg("sponsor", escape_html(report.sponsor)), fmt::arg("match", escape_html(report.match)),
      fmt::arg("style", embedded::report_style()[0].bytes), fmt::arg("standing", standing_of(report)),
      fmt::arg("tiles", tiles(report)),
      fmt::arg("figures", timeline(report) + reach_curve(report) + proof_figure(proof)),
      fmt::arg("tables", table_by(report, period) + table_by(report, country) + table_by(report, language)));
}

}  // namespace touchline::reporting
