#include "ctl/table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "model/types.h"

namespace touchline::ctl {
namespace {

using util::json;

std::string shown(const json& cell) {
  if (!cell.is_string()) {
    return cell.is_null() ? "-" : cell.dump();
  }
  std::string text = cell;
  std::ranges::replace_if(text, absl::ascii_iscntrl, '?');
  return text;
}

std::size_t characters_in(const std::string& utf8) {
  return std::ranges::count_if(utf8, [](unsigned char byte) { return (byte & 0xC0U) != 0x80U; });
}

std::string csv_field(const json& cell) {
  if (!cell.is_string()) {
    return cell.is_null() ? "" : cell.dump();
  }
  std::string text = cell;
  if (absl::StripLeadingAsciiWhitespace(text).find_first_of("=+-@") == 0 ||
      text.find_first_of("\t\r\n") == 0) {
    text = fmt::format("'{}", text);
  }
  // Some spreadsheets split on semicolons or tabs, which would start a new cell in the middle of a name.
  const bool needs_quotes = text.find_first_of(",;\t\"\r\n") != std::string::npos;
  return needs_quotes ? '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"' : text;
}

std::vector<std::vector<json>> with_heading(const table& source) {
  std::vector<std::vector<json>> lines = source.rows;
  lines.emplace(lines.begin(), source.heading.begin(), source.heading.end());
  return lines;
}

std::vector<json> status_row(const json& name, const json& figures) {
  const double limit = figures.value("limit", 0.0);
  return {name,
          figures.at("state"),
          fmt::format("{}/{}", figures.value("machines_up", 0), figures.value("machines", 0)),
          figures.at("viewers"),
          figures.at("capacity"),
          figures.at("wait_p99_ms"),
          std::round(figures.value("plain_share", 0.0) * 1e4) / 100,
          figures.at("refused_per_s"),
          figures.at("feed_lag_ms"),
          figures.value("limit", json()),
          limit > 0 ? json(std::lround(100 * figures.value("viewers", 0.0) / limit)) : json(),
          figures.value("delay_ms", json()),
          figures.value("short_of", json())};
}

/// `place` is the cells that come before a row's sponsor.
void add_ad_rows(table& to, const std::vector<json>& place, const json& counts_by_creative) {
  for (const auto& ad : counts_by_creative.items()) {
    for (const auto& event : ad.value().items()) {
      std::vector<json>& row = to.rows.emplace_back(place);
      row.insert(row.end(), {"", 0, ad.key(), event.key(), event.value()});
    }
  }
}

/// Ads have columns of their own, so that the impressions still add up to the total.
table with_ad_columns(table made, bool has_ads) {
  if (has_ads) {
    made.heading.insert(made.heading.end(), {"ad", "event", "count"});
    for (std::vector<json>& row : made.rows) {
      row.resize(made.heading.size(), "");
    }
  }
  return made;
}

/// They have the shape of the answer itself. Null if it has none.
json figures_on(const char* basis, const json& answer) {
  if (!answer.contains("sessions")) {
    if (answer.contains(basis) && answer.at(basis).is_null()) {
      throw std::runtime_error(
          "This match bills deliveries, which cannot be read just now. Try again in a few seconds.");
    }
    return answer.value(basis, json());
  }
  json sessions = json::array();
  for (const json& each : answer.at("sessions")) {
    if (each.contains(basis)) {
      sessions.emplace_back(each.at(basis))["session"] = each.at("session");
    }
  }
  return {{"sessions", std::move(sessions)}};
}

}  // namespace

std::string table::to_text() const {
  const auto lines = with_heading(*this);
  std::vector<std::size_t> widths(heading.size());
  std::vector<bool> figures(heading.size());
  for (const auto& line : lines) {
    for (std::size_t column = 0; column < heading.size(); ++column) {
      widths[column] = std::max(widths[column], characters_in(shown(line[column])));
      figures[column] = figures[column] || !line[column].is_string();
    }
  }
  std::string text;
  for (const auto& line : lines) {
    std::string row;
    for (std::size_t column = 0; column < heading.size(); ++column) {
      row += figures[column] ? fmt::format("{:>{}}  ", shown(line[column]), widths[column])
                             : fmt::format("{:<{}}  ", shown(line[column]), widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&row);
    text += row + "\n";
  }
  return text;
}

std::string table::to_csv() const {
  std::string text;
  for (const auto& line : with_heading(*this)) {
    std::vector<std::string> fields(line.size());
    std::ranges::transform(line, fields.begin(), csv_field);
    text += fmt::format("{}\r\n", fmt::join(fields, ","));
  }
  return text;
}

table status_table(const json& status) {
  table made{{"site", "state", "machines", "viewers", "capacity", "wait_p99_ms", "plain_percent",
              "refused_per_s", "feed_lag_ms", "limit", "load_percent", "delay_ms", "short_of"}};
  for (const json& site : status.at("sites")) {
    made.rows.push_back(status_row(site.at("name"), site));
  }
  made.rows.push_back(status_row("(all)", status.at("network")));
  return made;
}

table machine_table(const json& listed) {
  table made{
      {"machine", "site", "state", "viewers", "limit", "delay_ms", "slowdown", "feed_lag_ms", "short_of"}};
  for (const json& machine : listed.at("machines")) {
    std::vector<json>& row = made.rows.emplace_back(1, machine.at("name"));
    for (const std::string& column : made.heading | std::views::drop(1)) {
      row.push_back(machine.at(column));
    }
  }
  return made;
}

table sponsor_table(const json& totals) {
  table made{{"sponsor", "impressions"}};
  for (const auto& sponsor : totals.at("sponsors").items()) {
    made.rows.push_back({sponsor.key(), sponsor.value()});
  }
  add_ad_rows(made, {}, totals.value("ads", json::object()));
  return with_ad_columns(std::move(made), totals.contains("ads"));
}

table stretch_table(const json& totals) {
  table made{{"first_segment", "last_segment", "from_minute", "sponsor", "impressions"}};
  for (const json& stretch : totals.at("stretches")) {
    const json& from_ms = stretch.at("from_ms");
    const json from_minute = from_ms.is_null() ? json() : json(from_ms.get<millis>() / 60000);
    for (const auto& sponsor : stretch.at("sponsors").items()) {
      made.rows.push_back(
          {stretch.at("first"), stretch.at("last"), from_minute, sponsor.key(), sponsor.value()});
    }
    add_ad_rows(made, {stretch.at("first"), stretch.at("last"), from_minute},
                stretch.value("ads", json::object()));
  }
  return with_ad_columns(std::move(made), totals.contains("ads"));
}

table session_table(const json& page, bool has_ads) {
  const auto length_of = [](const json& run) {
    return run.at("last").get<std::uint64_t>() - run.at("first").get<std::uint64_t>() + 1;
  };
  table made{{"session", "first_segment", "last_segment", "sponsor", "impressions"}};
  for (const json& session : page.at("sessions")) {
    for (const json& run : session.at("runs")) {
      made.rows.push_back(
          {session.at("session"), run.at("first"), run.at("last"), run.at("sponsor"), length_of(run)});
    }
    for (const json& run : has_ads ? session.value("ads", json::array()) : json::array()) {
      json counts;
      for (const json& event : run.at("events")) {
        counts[run.at("creative").get<std::string>()][event.get<std::string>()] = length_of(run);
      }
      add_ad_rows(made, {session.at("session"), run.at("first"), run.at("last")}, counts);
    }
  }
  return with_ad_columns(std::move(made), has_ads);
}

table on_each_basis(const json& answer, const std::function<table(const json&)>& rows_of) {
  table made = rows_of(answer);
  if (answer.value("billing", "") != "delivered") {
    return made;
  }
  made.heading.emplace_back("basis");
  for (std::vector<json>& row : made.rows) {
    row.emplace_back("acknowledged");
  }
  for (const char* basis : {"delivered", "redirected"}) {
    const json figures = figures_on(basis, answer);
    for (std::vector<json>& row : figures.is_null() ? table{}.rows : rows_of(figures).rows) {
      row.emplace_back(basis);
      made.rows.push_back(std::move(row));
    }
  }
  return made;
}

table with_bill_columns(table rows, const json& totals) {
  const std::time_t as_of_s = totals.at("complete_as_of").get<millis>() / 1000;
  const std::vector<json> added{totals.at("match"),
                                as_of_s == 0 ? "" : fmt::format("{:%FT%TZ}", fmt::gmtime(as_of_s)),
                                totals.at("final").dump()};
  const auto is_late_column = [](const std::string& name) { return name == "ad" || name == "basis"; };
  const auto place = std::ranges::find_if(rows.heading, is_late_column) - rows.heading.begin();
  rows.heading.insert(rows.heading.begin() + place, {"match", "complete_as_of", "final"});
  for (std::vector<json>& row : rows.rows) {
    row.insert(row.begin() + place, added.begin(), added.end());
  }
  return rows;
}

}  // namespace touchline::ctl
