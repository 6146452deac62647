#include <fmt/format.h>

#include "backup/store_contents.h"
#include "cluster/saved_revocations.h"
#include "ctl/operator_client.h"
#include "ctl/rotation_checks.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "util/file_lock.h"

namespace touchline::cli {
namespace {

struct revoke_options {
  std::filesystem::path cluster;
  std::string member;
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
  for (const std::string& match : matches) {
    ctl::request_cluster(cluster, "DELETE",
                         fmt::format("/v1/matches/{}/sessions/{}", match, options.session));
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

/// So that the list outlives every disk of the cluster.
void copy_revocations(const ctl::cluster_file& cluster, const std::filesystem::path& file) {
  try {
    const util::json page = ctl::request_cluster(cluster, "GET", "/v1/backup/keys/map");
    cluster::revocation_list list =
        backup::map_in(origin::decode_keys(page.at("keys").get<origin::stored_keys>())).revocations();
    const util::file_lock lock(file.string() + ".lock", std::chrono::minutes(1),
                               "another command is writing it");
    cluster::merge_revocations(list, cluster::read_revocations(file).value_or(cluster::revocation_list()), 0);
    cluster::write_revocations(file, list);
  } catch (const std::exception& error) {
    fmt::print(stderr, "Only the cluster's disks have this, since {} could not be updated: {}\n",
               file.string(), error.what());
  }
}

int run(const revoke_options& options) {
  const ctl::cluster_file cluster = ctl::origins_of(ctl::read_cluster_file(options.cluster));
  if (options.member.empty()) {
    return end_session(cluster, options);
  }
  const util::json map = ctl::request_cluster(cluster, "GET", "/v1/cluster");
  const util::json answer =
      ctl::request_cluster(cluster, "POST",
                           fmt::format("/v1/cluster/members/{}?after={}", options.undo ? "restore" : "revoke",
                                       map.at("epoch").dump()),
                           util::dump({{"sub", options.member}}));
  copy_revocations(cluster, ctl::cluster_json_at(options.cluster).parent_path() / cluster::revocations_file);
  if (!options.undo) {
    fmt::print("The member can no longer join or watch.\n");
    describe_member(cluster, options);
  } else if (answer.value("was_revoked", true)) {
    fmt::print("The member may watch again.\n");
  } else {
    fmt::print("That member was not revoked. Check the `sub`, which must match exactly.\n");
  }
  return 0;
}

action declare(CLI::App& app) {
  auto options = std::make_shared<revoke_options>();
  add_cluster_option(app, options->cluster);
  CLI::Option_group* whom = app.add_option_group("Whom");
  CLI::Option* member = whom->add_option("--member", options->member, "The `sub` of the member's tokens");
  CLI::Option* session = whom->add_option("--session", options->session, "One session, as its join named it");
  whom->require_option(1);
  app.add_option("--match", options->match, "The session's match (every match)")->needs(session);
  app.add_flag("--undo", options->undo, "Let the member back in")->needs(member);
  app.footer(R"(Examples:
  touchline revoke --cluster live --member alice
  touchline revoke --cluster live --session 0000000c5e1f0a7b9d3c2e4f6a8b1c0d)");
  return [options] { return run(*options); };
}

const command revoke("revoke", "Shut out a member, or end one session", declare);

}  // namespace
}  // namespace touchline::cli
