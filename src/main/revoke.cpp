#include <fmt/format.h>

#include "backup/store_contents.h"
#include "cluster/saved_revocations.h"
#include "ctl/operator_client.h"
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

/// A session's id does not say which match it is of.
std::vector<std::string> matches_to_search(const ctl::cluster_file& cluster, const revoke_options& options) {
  if (!options.match.empty()) {
    return {options.match};
  }
  const util::json listed = ctl::request_cluster(cluster, "GET", "/v1/matches");
  std::vector<std::string> names;
  for (const util::json& match : listed.at("matches")) {
    names.push_back(match.at("match"));
  }
  return names;
}

void end_session(const ctl::cluster_file& cluster, const revoke_options& options) {
  const std::vector<std::string> matches = matches_to_search(cluster, options);
  for (const std::string& match : matches) {
    ctl::request_cluster(cluster, "DELETE",
                         fmt::format("/v1/matches/{}/sessions/{}", match, options.session));
  }
  bool counted = false;
  for (const std::string& match : matches) {
    const std::string impressions =
        fmt::format("/v1/matches/{}/impressions/{}?partial=true", match, options.session);
    if (!ctl::request_cluster(cluster, "GET", impressions).at("runs").empty()) {
      fmt::print("The session has ended. It was watching {}.\n", match);
      counted = true;
    }
  }
  if (!counted) {
    fmt::print("No session with that id can now watch {}. None has impressions there, so check {}.\n",
               options.match.empty() ? "any match" : options.match,
               options.match.empty() ? "the id" : "the id and the match");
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
    end_session(cluster, options);
    return 0;
  }
  const util::json map = ctl::request_cluster(cluster, "GET", "/v1/cluster");
  ctl::request_cluster(cluster, "POST",
                       fmt::format("/v1/cluster/members/{}?after={}", options.undo ? "restore" : "revoke",
                                   map.at("epoch").dump()),
                       util::dump({{"sub", options.member}}));
  fmt::print("{}\n",
             options.undo ? "The member may watch again." : "The member can no longer join or watch.");
  copy_revocations(cluster, ctl::cluster_json_at(options.cluster).parent_path() / cluster::revocations_file);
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
