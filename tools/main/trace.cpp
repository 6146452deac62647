// `touchline trace`.
#include <fmt/format.h>

#include <regex>
#include <set>

#include "ctl/operator_client.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "main/tool_summaries.h"
#include "model/session_text.h"
#include "tracing/evidence.h"
#include "util/bytes.h"

namespace touchline::cli {
namespace {

using util::json;

struct trace_options {
  std::filesystem::path cluster;
  std::filesystem::path clip;
  std::string match;
  std::string crop;
};

struct suspect {
  std::string match;
  std::string member;
  std::size_t agreements = 0;
  std::size_t readings = 0;

  [[nodiscard]] double wrong_chance(std::uint64_t tries) const {
    return tracing::wrong_chance(agreements, readings, tries);
  }
};

struct search {
  std::uint64_t tries = 0;                  // pairs of a session and a mark
  std::size_t most_readings = 0;            // of any one mark
  std::map<std::string, suspect> suspects;  // by session: those that would be named if nobody else were tried
};

/// A replay bill, such as final~1, has sessions of its own and the marks of its match.
std::string marked_match_of(const std::string& name) {
  return name.substr(0, name.find('~'));
}

std::set<std::string> matches_to_search(const ctl::cluster_file& origins, const trace_options& options) {
  const json listed = ctl::request_cluster(origins, "GET", "/v1/matches");
  std::set<std::string> names;
  if (!options.match.empty()) {
    names.insert(options.match);
  }
  for (const json& each : listed.at("matches")) {
    if (const std::string name = each.at("match");
        options.match.empty() || marked_match_of(name) == options.match) {
      names.insert(name);
    }
  }
  return names;
}

std::vector<tracing::evidence> evidence_for(const ctl::cluster_file& origins, const std::string& match,
                                            const tracing::readings& read) {
  const json listed = ctl::request_cluster(origins, "GET", fmt::format("/v1/matches/{}/mark", match));
  std::vector<tracing::evidence> all;
  for (const json& each : listed.at("marks")) {
    all.emplace_back(read, tracing::mark{util::from_hex(each.at("key").get<std::string>()).value_or(""),
                                         each.at("first"), each.at("segments")});
  }
  std::erase_if(all, [](const tracing::evidence& each) { return each.size() == 0; });
  return all;
}

void try_session(const std::string& match, const json& session, const tracing::evidence& evidence,
                 search& found) {
  const std::string& id = session.at("session");
  const suspect tried{match, session.value("member", ""),
                      evidence.agreements(parse_session(id).value_or(session_id{})), evidence.size()};
  ++found.tries;
  if (tried.wrong_chance(1) < tracing::max_wrong_chance &&
      (!found.suspects.contains(id) || tried.wrong_chance(1) < found.suspects[id].wrong_chance(1))) {
    found.suspects[id] = tried;
  }
}

void search_match(const ctl::cluster_file& origins, const std::string& match, const tracing::readings& read,
                  search& found) {
  const std::vector<tracing::evidence> marks = evidence_for(origins, marked_match_of(match), read);
  if (marks.empty()) {
    return;
  }
  found.most_readings =
      std::max(found.most_readings, std::ranges::max(marks, {}, &tracing::evidence::size).size());
  ctl::for_each_page(origins, fmt::format("/v1/matches/{}/impressions?by=viewer&partial=true", match),
                     [&](const json& page) {
                       for (const json& session : page.at("sessions")) {
                         for (const tracing::evidence& each : marks) {
                           try_session(match, session, each, found);
                         }
                       }
                     });
}

void print_suspect(const trace_options& options, const std::string& session, const suspect& named,
                   std::uint64_t tries) {
  fmt::print(
      "The clip is of session {} in match {}.\nIt agrees in {} of {} marked segments. The chance of a wrong "
      "name is under {:.1e}.\n",
      session, named.match, named.agreements, named.readings, std::max(named.wrong_chance(tries), 1e-99));
  if (named.member.empty()) {
    fmt::print("Its member has been erased, or was never recorded.\n");
  } else {
    fmt::print("To shut out its member:\n  touchline revoke --cluster {} --member-id {}\n",
               options.cluster.string(), named.member);
  }
}

void explain_failure(const tracing::readings& read, const search& found) {
  const std::size_t needed = tracing::readings_needed(found.tries);
  if (read.empty()) {
    fmt::print(
        "There is too little marked video to name a session: no mark can be read in the clip. Record while "
        "`touchline mark` runs. If the match's picture is narrower than the clip, give --crop.\n");
  } else if (found.most_readings == 0) {
    fmt::print("No session is named: the clip's segments were not marked in any match that was searched.\n");
  } else if (found.most_readings < needed) {
    fmt::print(
        "There is too little marked video to name a session: the clip has {} marked segments, and at least "
        "{} are needed.\n",
        found.most_readings, needed);
  } else {
    fmt::print(
        "No session fits the clip's {} marked segments well enough to be named. If it mixes several "
        "sessions, "
        "that is too little video. It may also be of another cluster or match.\n",
        found.most_readings);
  }
}

int run(const trace_options& options) {
  const ctl::cluster_file origins = ctl::origins_of(ctl::read_cluster_file(options.cluster));
  const tracing::readings read = tracing::read_clip(options.clip, options.crop);
  search found;
  for (const std::string& match : matches_to_search(origins, options)) {
    search_match(origins, match, read, found);
  }
  std::erase_if(found.suspects, [&](const auto& each) {
    return each.second.wrong_chance(found.tries) >= tracing::max_wrong_chance;
  });
  for (const auto& [session, named] : found.suspects) {
    print_suspect(options, session, named, found.tries);
  }
  if (found.suspects.empty()) {
    explain_failure(read, found);
  }
  return found.suspects.empty() ? 1 : 0;
}

action declare_trace(CLI::App& app) {
  auto options = std::make_shared<trace_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("clip", options->clip, "A recording of the restream, in any format that ffmpeg reads")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("--match", options->match, "The match (every one that has been marked)")
      ->check(check_match_name);
  app.add_option("--crop", options->crop,
                 "Where the match's picture is in the clip, as WIDTH:HEIGHT:LEFT:TOP in pixels")
      ->check([](const std::string& text) {
        return std::regex_match(text, std::regex(R"(\d+:\d+:\d+:\d+)"))
                   ? ""
                   : "give four numbers, as in 960:540:160:90";
      });
  app.footer(R"(It exits with 1 if it names no session.

Examples:
  touchline mark final --cluster live --for 120
  touchline trace clip.mp4 --cluster live)");
  return [options] { return run(*options); };
}

const command trace("trace", trace_summary, declare_trace);

}  // namespace
}  // namespace touchline::cli
