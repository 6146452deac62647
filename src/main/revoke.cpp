#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <future>

#include "backup/revocation_copy.h"
#include "ctl/member_list.h"
#include "ctl/operator_client.h"
#include "ctl/rotation_checks.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "util/files.h"

namespace touchline::cli {
namespace {

struct revoke_options {
  std::filesystem::path cluster;
  std::string member;
  std::string member_id;
  std::filesystem::path members_file;
  std::string session;
  std::string match;
  bool undo = false;
};

/// A session's id does not say which match it is of. No session outlives its match's final totals.
std::vector<std::string> matches_to_search(const ctl::cluster_file& cluster, const revoke_options& options) {
  return options.match.empty() ? ctl::open_matches(cluster) : std::vector{options.match};
}

/// The matches that have the session, or one of the member's. Nothing if none has, and some could not tell.
std::optional<std::vector<std::string>> matches_joined(const ctl::cluster_file& cluster,
                                                       const revoke_options& options,
                                                       const std::vector<std::string>& matches) {
  std::vector<std::string> joined;
  bool all_answered = true;
  for (const std::string& match : matches) {
    const std::string path = "/v1/matches/" + match;
    try {
      const util::json answer =
          options.member.empty() ? ctl::request_cluster(cluster, "GET", path + "/sessions/" + options.session)
                                 : ctl::request_cluster(cluster, "POST", path + "/members/find",
                                                        util::dump({{"sub", options.member}}));
      if (answer.at("joined")) {
        joined.push_back(match);
      }
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "{} could not be searched, so the search stops there: {}\n", match, error.what());
      all_answered = false;
      break;  // matches share their replicas, so each would wait for them in vain
    }
  }
  return all_answered || !joined.empty() ? std::optional(joined) : std::nullopt;
}

int end_session(const ctl::cluster_file& cluster, const revoke_options& options) {
  const std::vector<std::string> matches = matches_to_search(cluster, options);
  std::vector<std::future<void>> requests;  // together, since each waits for the next cluster map
  requests.reserve(matches.size());
  for (const std::string& match : matches) {
    requests.push_back(std::async(std::launch::async, [&] {
      ctl::request_cluster(cluster, "DELETE",
                           fmt::format("/v1/matches/{}/sessions/{}", match, options.session));
    }));
  }
  for (std::future<void>& each : requests) {
    each.get();
  }
  const auto joined = matches_joined(cluster, options, matches);
  if (!joined) {
    fmt::print("If there was a session with that id, it has ended.\n");
  } else if (!joined->empty()) {
    fmt::print("The session has ended. It was watching {}.\n", joined->front());
  } else {
    fmt::print("Nothing was ended: {} with that id. Unless it had ended already, check {}.\n",
               options.match.empty() ? "no open match has a session" : options.match + " has no session",
               options.match.empty() ? "the id" : "the id and the match");
    return 1;
  }
  return 0;
}

/// A member may be shut out before ever joining, so having no session is not an error.
void describe_member(const ctl::cluster_file& cluster, const revoke_options& options) {
  if (const auto joined = matches_joined(cluster, options, matches_to_search(cluster, options));
      joined && joined->empty()) {
    fmt::print(
        "They have no session in any open match. If they should have, check the `sub`, which must match "
        "exactly.\n");
  } else if (joined) {
    fmt::print("They had joined {}.\n", fmt::join(*joined, ", "));
  }
}

util::json send_change(const ctl::cluster_file& cluster, const revoke_options& options,
                       const util::json& body) {
  const util::json map = ctl::request_cluster(cluster, "GET", "/v1/cluster");
  return ctl::request_cluster(cluster, "POST",
                              fmt::format("/v1/cluster/members/{}?after={}",
                                          options.undo ? "restore" : "revoke", map.at("epoch").dump()),
                              util::dump(body));
}

int change_listed_members(const ctl::cluster_file& cluster, const revoke_options& options) {
  const std::vector<std::string> subs =
      ctl::parse_member_list(util::read_file(options.members_file), options.members_file.string());
  std::size_t were_revoked = 0;
  for (auto next = subs.begin(); next != subs.end();) {
    const auto end = std::ranges::next(next, cluster::max_page_entries, subs.end());
    try {
      were_revoked += send_change(cluster, options, {{"subs", std::vector(next, end)}})
                          .at("were_revoked")
                          .get<std::size_t>();
    } catch (const std::runtime_error&) {
      fmt::print(stderr, "Only the first {} of the {} members were changed. It is safe to run this again.\n",
                 next - subs.begin(), subs.size());
      throw;
    }
    next = end;
  }
  backup::keep_revocations(options.cluster);
  fmt::print("{} members, from {} to {}, {}. {} had been revoked before.\n", subs.size(),
             util::dump(subs.front()), util::dump(subs.back()),
             options.undo ? "may watch" : "can no longer join or watch", were_revoked);
  return 0;
}

int change_member(const ctl::cluster_file& cluster, const revoke_options& options) {
  const util::json answer = send_change(
      cluster, options,
      options.member.empty() ? util::json{{"id", options.member_id}} : util::json{{"sub", options.member}});
  backup::keep_revocations(options.cluster);
  if (!options.undo) {
    fmt::print("The member can no longer join or watch.\n");
    if (!options.member.empty()) {
      describe_member(cluster, options);
    }
  } else if (answer.value("was_revoked", true)) {
    fmt::print("The member may watch again.\n");
  } else {
    fmt::print("That member was not revoked. Check the `sub`, which must match exactly.\n");
  }
  return 0;
}

int run(const revoke_options& options) {
  const ctl::cluster_file cluster = ctl::origins_of(ctl::read_cluster_file(options.cluster));
  if (!options.members_file.empty()) {
    return change_listed_members(cluster, options);
  }
  return options.member.empty() && options.member_id.empty() ? end_session(cluster, options)
                                                             : change_member(cluster, options);
}

action declare_revoke(CLI::App& app) {
  auto options = std::make_shared<revoke_options>();
  add_cluster_option(app, options->cluster);
  CLI::Option_group* whom = app.add_option_group("Whom");
  whom->add_option("--member", options->member, "The `sub` of the member's tokens");
  whom->add_option("--member-id", options->member_id,
                   "The id by which `status` names a shared session's member");
  whom->add_option("--members-from", options->members_file, "A file with one `sub` on each line")
      ->check(CLI::ExistingFile);
  CLI::Option* session = whom->add_option("--session", options->session, "One session, as its join named it");
  whom->require_option(1);
  app.add_option("--match", options->match, "The session's match (every match)")->needs(session);
  app.add_flag("--undo", options->undo, "Let the members back in")->excludes(session);
  app.footer(R"(Examples:
  touchline revoke --cluster live --member alice
  touchline revoke --cluster live --members-from lapsed.txt
  touchline revoke --cluster live --session 0000000c5e1f0a7b9d3c2e4f6a8b1c0d)");
  return [options] { return run(*options); };
}

const command revoke("revoke", "Shut out members, or end one session", declare_revoke);

}  // namespace
}  // namespace touchline::cli
