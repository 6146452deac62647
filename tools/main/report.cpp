// `touchline report`.
#include <fmt/format.h>

#include "ctl/operator_client.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "main/tool_summaries.h"
#include "reporting/sponsor_page.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::cli {
namespace {

namespace fs = std::filesystem;
using reporting::dimension;

struct report_options {
  fs::path cluster;
  std::string match;
  std::string sponsor;
  std::vector<std::string> by;
  std::string format = "table";
  fs::path out;
  fs::path frame;
};

std::vector<std::vector<dimension>> divisions_of(const report_options& options) {
  if (options.by.empty()) {
    return {{}, {dimension::period}, {dimension::country}, {dimension::language}};
  }
  std::vector<dimension> crossed;
  for (const dimension each : {dimension::period, dimension::country, dimension::language}) {
    if (std::ranges::count(options.by, reporting::dimension_names.at(each)) > 0) {
      crossed.push_back(each);
    }
  }
  return {crossed};
}

/// The video is gone by the time that the bill is final, so a frame is kept beside the page for later runs.
reporting::proof_frame find_proof(const ctl::cluster_file& cluster, const report_options& options,
                                  const std::string& stem, const std::string& match_id) {
  const fs::path picture = stem + ".frame.jpg";
  const fs::path caption = stem + ".frame.txt";
  const fs::path owner = stem + ".frame.match";  // a later match can have the same name
  reporting::proof_frame proof;
  if (!options.frame.empty()) {
    proof = reporting::frame_of_file(options.frame);
  } else if (fs::exists(picture) && fs::exists(caption) &&
             (!fs::exists(owner) || util::read_file(owner) == match_id)) {
    return {util::read_file(picture), util::read_file(caption)};
  } else {
    try {
      proof = reporting::fetch_frame(cluster, options.match, options.sponsor);
    } catch (const std::runtime_error& failure) {
      fmt::print(stderr, "The page has no frame, so give one with --frame. The cause: {}\n", failure.what());
      return {};
    }
  }
  util::write_file(picture, proof.jpeg);
  util::write_file(caption, proof.caption);
  util::write_file(owner, match_id);
  return proof;
}

std::string csv_of(ctl::table table, const reporting::sponsor_report& report) {
  table.heading.insert(table.heading.begin(), "sponsor");
  for (std::vector<util::json>& row : table.rows) {
    row.insert(row.begin(), report.sponsor);
  }
  return ctl::with_bill_columns(std::move(table), {{"match", report.match},
                                                   {"complete_as_of", report.complete_as_of_ms},
                                                   {"final", report.is_final}})
      .to_csv();
}

/// A file's name has at most 255 bytes, and write_file() lengthens it for a moment.
std::string file_stem(const report_options& options) {
  constexpr std::size_t max_bytes = 200;
  const std::string whole = options.match + "-" + util::percent_encoded(options.sponsor);
  return whole.size() <= max_bytes
             ? whole
             : fmt::format("{}-{:016x}", whole.substr(0, max_bytes), util::stable_hash(options.sponsor));
}

int run(const report_options& options) {
  const ctl::cluster_file cluster = ctl::read_cluster_file(options.cluster);
  const reporting::sponsor_report report =
      reporting::read_report(ctl::origins_of(cluster), options.match, options.sponsor);
  const ctl::table table = reporting::report_table(report, divisions_of(options));
  fmt::print("{}", options.format == "csv" ? csv_of(table, report)
                                           : table.to_text() + "\n" + reporting::standing_of(report) + "\n");
  if (!options.out.empty()) {
    fs::create_directories(options.out);
    const std::string stem = options.out / file_stem(options);
    util::write_file(stem + ".csv", csv_of(table, report));
    util::write_file(stem + ".html", reporting::sponsor_page(report, find_proof(cluster, options, stem,
                                                                                std::to_string(report.id))));
    fmt::print(stderr, "Wrote {0}.csv and {0}.html.\n", stem);
  }
  return 0;
}

action declare_report(CLI::App& app) {
  auto options = std::make_shared<report_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--match,match", options->match, "The match")->required()->check(check_match_name);
  app.add_option("--sponsor", options->sponsor, "The sponsor")->required();
  app.add_option("--by", options->by,
                 "A row for each combination of these (the total, and then each by itself)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"period", "country", "language"}));
  app.add_option("--format", options->format, "Of what is printed (table)")
      ->check(CLI::IsMember({"table", "csv"}));
  CLI::Option* out =
      app.add_option("--out", options->out, "Write the CSV and a page for the sponsor into this folder");
  app.add_option("--frame", options->frame, "An image or a recording for the page (a frame from an edge)")
      ->check(CLI::ExistingFile)
      ->needs(out);
  app.footer(R"(Examples:
  touchline report final --sponsor aurora --cluster /tmp/touchline --out reports
  touchline report final --sponsor aurora --cluster /tmp/touchline --by country,period --format csv)");
  return [options] { return run(*options); };
}

const command report("report", report_summary, declare_report);

}  // namespace
}  // namespace touchline::cli
