#include <fmt/chrono.h>

#include "ctl/operator_client.h"
#include "ctl/table.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

struct impressions_options {
  std::filesystem::path cluster;
  std::string match = "final";
  std::string by = "sponsor";
  std::string format = "table";
  bool partial = false;
};

std::string target_for(const impressions_options& options) {
  return fmt::format("/v1/matches/{}/impressions?by={}{}", options.match, options.by,
                     options.partial ? "&partial=true" : "");
}

void warn_if_partial(const util::json& answer) {
  if (answer.value("lost_at_least", util::json()) == 0) {
    fmt::print(stderr, "These figures may be too low: most copies of a shard were lost.\n");
  } else if (answer.contains("lost_at_least")) {
    fmt::print(stderr, "These figures are too low: at least {} impressions were lost.\n",
               answer.at("lost_at_least").dump());
  }
}

void print_deliveries(const char* basis, const util::json& delivered) {
  if (delivered.is_null()) {
    fmt::print("\nThe segments that were {} without a receipt cannot be read just now.\n", basis);
    return;
  }
  ctl::table rows = ctl::sponsor_table(delivered);
  rows.heading.at(1) = basis;
  fmt::print("\n{}\n{} {} without a receipt, and not in the totals above.\n", rows.to_text(),
             delivered.at("total").dump(), basis);
}

void print_totals(const ctl::cluster_file& cluster, const impressions_options& options) {
  const util::json totals = ctl::request_cluster(cluster, "GET", target_for(options));
  warn_if_partial(totals);
  if (options.format == "json") {
    fmt::print("{}\n", totals.dump(2));
    return;
  }
  const ctl::table rows =
      ctl::on_each_basis(totals, options.by == "stretch" ? ctl::stretch_table : ctl::sponsor_table);
  if (options.format == "csv") {
    fmt::print("{}", rows.to_csv());
  } else if (options.format == "bill") {
    fmt::print("{}", ctl::with_bill_columns(rows, totals).to_csv());
  } else {
    const std::time_t as_of_s = totals.at("complete_as_of").get<millis>() / 1000;
    const std::string date =
        as_of_s == 0 ? "" : fmt::format(", complete as of {:%F %T} UTC", fmt::gmtime(as_of_s));
    fmt::print("{}\n{} {}{}\nThe totals of match {} are {}.\n", rows.to_text(), totals.at("total").dump(),
               totals.contains("billing") ? "acknowledged" : "in all", date, totals.at("match").dump(),
               totals.at("final").get<bool>() ? "final" : "not final yet");
    for (const char* basis : {"delivered", "redirected"}) {
      if (totals.contains(basis) && !totals.contains("billing")) {
        print_deliveries(basis, totals.at(basis));
      }
    }
  }
  if (const util::json delivered = totals.value("delivered", util::json());
      delivered.contains("incomplete") && (options.format == "table" || totals.contains("billing"))) {
    fmt::print(
        options.format == "table" ? stdout : stderr,
        "The deliveries may be too low: an edge has yet to store its last ones, or stopped before it "
        "had.{}\n",
        delivered.contains("missing_viewer_s")
            ? fmt::format(" They are from at most {} s of watching.", delivered.at("missing_viewer_s").dump())
            : "");
  }
}

/// Prints each page as it comes, so that the number of sessions does not matter.
void print_sessions(const ctl::cluster_file& cluster, const impressions_options& options) {
  bool first_page = true;
  bool has_ads = false;
  ctl::for_each_page(cluster, target_for(options), [&](const util::json& page) {
    if (first_page) {
      warn_if_partial(page);
      has_ads = page.value("has_ads", false);
    }
    if (options.format == "json") {
      for (const util::json& session : page.at("sessions")) {
        fmt::print("{}\n", session.dump());
      }
    } else {
      const std::string csv =
          ctl::with_bill_columns(
              ctl::on_each_basis(
                  page, [has_ads](const util::json& each) { return ctl::session_table(each, has_ads); }),
              page)
              .to_csv();
      fmt::print("{}", first_page ? csv : csv.substr(csv.find('\n') + 1));
    }
    first_page = false;
  });
}

int run(const impressions_options& options) {
  const ctl::cluster_file cluster = ctl::read_cluster_file(options.cluster);
  if (options.by == "session") {
    print_sessions(cluster, options);
  } else {
    print_totals(cluster, options);
  }
  return 0;
}

action declare_impressions(CLI::App& app) {
  auto options = std::make_shared<impressions_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--match,match", options->match, "The match (final)")->check(check_match_name);
  app.add_option("--by", options->by,
                 "A row for each sponsor, each sponsor and stretch of the match, or each run of each session "
                 "(sponsor)")
      ->check(CLI::IsMember({"sponsor", "stretch", "session"}));
  app.add_flag("--partial", options->partial, "Show what is left of a match that has lost impressions");
  app.add_option("--format", options->format,
                 "A bill is CSV that also gives the match, the time and whether it is final (table)")
      ->check(CLI::IsMember({"table", "json", "csv", "bill"}));
  app.footer(R"(With --by session the output is streamed, as a bill or, with --format json, as JSON Lines.

Examples:
  touchline impressions final --cluster /tmp/touchline
  touchline impressions final --cluster /tmp/touchline --by stretch --format bill > final.csv
  touchline impressions final --cluster /tmp/touchline --by session > sessions.csv)");
  return [options] { return run(*options); };
}

const command impressions("impressions", "Show a match's impressions for the whole network",
                          declare_impressions);

}  // namespace
}  // namespace touchline::cli
