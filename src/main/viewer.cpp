// `touchline viewer`: the ledger names a member's sessions, and each edge says what it remembers of them.
#include <absl/time/time.h>
#include <fmt/format.h>

#include "ctl/operator_client.h"
#include "ctl/rotation_checks.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

using util::json;

constexpr millis edge_timeout_ms = 3000;
/// They go in one URL.
constexpr std::size_t max_sessions = 100;

struct viewer_options {
  std::filesystem::path cluster;
  std::string member;
  std::string match;
  std::string format = "text";
};

json sessions_of(const ctl::cluster_file& cluster, const viewer_options& options) {
  json sessions = json::array();
  for (const std::string& match :
       options.match.empty() ? ctl::open_matches(cluster) : std::vector{options.match}) {
    const json found =
        ctl::request_cluster(cluster, "POST", fmt::format("/v1/matches/{}/members/find", match),
                             util::dump({{"sub", options.member}}));
    for (json session : found.at("sessions")) {
      session.update({{"match", match}, {"edges", json::array()}});
      sessions.push_back(std::move(session));
    }
  }
  return sessions;
}

/// Adds each edge's account to its session. Returns the edges that did not answer.
std::vector<std::string> ask_edges(const ctl::cluster_file& cluster, json& sessions) {
  std::string target = "/v1/playback?sessions=";
  for (std::size_t index = sessions.size() - std::min(sessions.size(), max_sessions); index < sessions.size();
       ++index) {
    target += sessions[index].at("session").get<std::string>() + ",";
  }
  const std::string headers = fmt::format("Authorization: Bearer {}\r\n", cluster.operator_token);
  const json map = ctl::request_cluster(ctl::origins_of(cluster), "GET", "/v1/cluster");
  std::vector<std::string> silent;
  int waiting = 0;
  io::loop loop;
  http::http_client client(loop, ctl::client_options_for(cluster));
  const auto take = [&](const json& node, const http::client_response& got) {
    const json known = util::parse_json(got.body).value_or(nullptr);
    if (got.status != 200) {
      silent.push_back(node.at("name"));
    }
    for (json& session : sessions) {
      if (const auto account = known.find(session.at("session").get<std::string>()); account != known.end()) {
        session["edges"]
            .emplace_back(json{{"edge", node.at("name")}, {"site", node.at("site")}})
            .update(*account);
      }
    }
    if (--waiting == 0) {
      loop.stop();
    }
  };
  for (const json& node : map.at("nodes")) {
    if (node.at("role") == "edge" && node.at("state") != "removed") {
      ++waiting;
      client.send(node.at("url").get<std::string>(),
                  {.target = target, .headers = headers, .timeout_ms = edge_timeout_ms},
                  std::bind_front(take, std::cref(node)));
    }
  }
  loop.run();
  for (json& session : sessions) {
    std::ranges::sort(session["edges"].get_ref<json::array_t&>(), {},
                      [](const json& each) { return each.at("from").get<millis>(); });
  }
  return silent;
}

std::string clock_time(const json& unix_ms) {
  return absl::FormatTime("%H:%M:%S", absl::FromUnixMillis(unix_ms), absl::UTCTimeZone());
}

std::string in_words(const json& event) {
  const std::map<std::string, std::string> words{
      {"arrived", "came to this edge"},
      {"failed_over", "failed over from " + event.value("from", json()).dump()},
      {"rendition", fmt::format("got {}p", event.value("height", 0))},
      {"stall", "the player stalled"},
      {"slow", fmt::format("waited up to {} ms for a segment", event.value("wait_ms", 0))},
      {"plain", "got a plain overlay"},
      {"blackout", "was blacked out"}};
  const int times = event.at("times");
  return words.at(event.at("event")) + (times > 1 ? fmt::format(", {} times", times) : "");
}

void print_session(const json& session) {
  fmt::print("Session {} of {}, joined in {} from {}{}\n", session.value("session", ""),
             session.value("match", ""), session.value("language", "an unknown language"),
             session.value("country", "an unknown country"),
             session.value("ended", false) ? ", has been ended" : "");
  if (session.at("edges").empty()) {
    fmt::print("  No edge remembers it. An edge forgets a viewer after an hour, or when it restarts.\n");
  }
  for (const json& at : session.at("edges")) {
    fmt::print("  {} to {} UTC at {} in {}: {} segments", clock_time(at.at("from")),
               clock_time(at.at("until")), at.value("edge", ""), at.value("site", ""),
               at.value("segments", 0));
    for (const auto& [key, unit] :
         {std::pair("start_ms", "ms to start"), {"kbit_s", "kbit/s"}, {"buffer_ms", "ms buffered"}}) {
      fmt::print("{}", at.at(key).is_null() ? "" : fmt::format(", {} {}", at.at(key).dump(), unit));
    }
    fmt::print("\n");
    for (const json& event : at.at("events")) {
      fmt::print("    {} {}\n", clock_time(event.at("time")), in_words(event));
    }
  }
}

int run(const viewer_options& options) {
  const ctl::cluster_file cluster = ctl::read_cluster_file(options.cluster);
  json sessions = sessions_of(cluster, options);
  const std::vector<std::string> silent =
      sessions.empty() ? std::vector<std::string>() : ask_edges(cluster, sessions);
  if (options.format == "json") {
    fmt::print("{}\n", json{{"sessions", sessions}, {"silent_edges", silent}}.dump(2));
  } else if (sessions.empty()) {
    fmt::print("That member has fetched no video of {}.\n",
               options.match.empty() ? "an open match" : options.match);
  } else {
    std::ranges::for_each(sessions, print_session);
    fmt::print(
        "{}", silent.empty() ? "" : fmt::format("These edges did not answer: {}\n", fmt::join(silent, ", ")));
  }
  return sessions.empty() ? 1 : 0;
}

action declare_viewer(CLI::App& app) {
  auto options = std::make_shared<viewer_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("member", options->member, "The `sub` of the member's token")->required();
  app.add_option("--match", options->match, "Only this match (all whose totals are not final)")
      ->check(check_match_name);
  app.add_option("--format", options->format, "(text)")->check(CLI::IsMember({"text", "json"}));
  app.footer("Example:\n  touchline viewer alice --cluster live");
  return [options] { return run(*options); };
}

const command viewer("viewer", "Look into a member's sessions, edges, renditions and trouble",
                     declare_viewer);

}  // namespace
}  // namespace touchline::cli
