#include <fmt/format.h>

#include "ctl/operator_client.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

struct revoke_options {
  std::filesystem::path cluster;
  std::string member;
  std::string session;
  std::string match = "final";
  bool undo = false;
};

int run(const revoke_options& options) {
  const ctl::cluster_file cluster = ctl::origins_of(ctl::read_cluster_file(options.cluster));
  if (options.member.empty()) {
    ctl::request_cluster(cluster, "DELETE",
                         fmt::format("/v1/matches/{}/sessions/{}", options.match, options.session));
    fmt::print("The session has ended.\n");
    return 0;
  }
  const util::json map = ctl::request_cluster(cluster, "GET", "/v1/cluster");
  ctl::request_cluster(cluster, "POST",
                       fmt::format("/v1/cluster/members/{}?after={}", options.undo ? "restore" : "revoke",
                                   map.at("epoch").dump()),
                       util::dump({{"sub", options.member}}));
  fmt::print("{}\n",
             options.undo ? "The member may watch again." : "The member can no longer join or watch.");
  return 0;
}

action declare(CLI::App& app) {
  auto options = std::make_shared<revoke_options>();
  add_cluster_option(app, options->cluster);
  CLI::Option_group* whom = app.add_option_group("Whom");
  CLI::Option* member = whom->add_option("--member", options->member, "The `sub` of the member's tokens");
  CLI::Option* session = whom->add_option("--session", options->session, "One session, as its join named it");
  whom->require_option(1);
  app.add_option("--match", options->match, "The session's match (final)")->needs(session);
  app.add_flag("--undo", options->undo, "Let the member back in")->needs(member);
  app.footer(R"(Examples:
  touchline revoke --cluster live --member alice
  touchline revoke --cluster live --match final --session 0000000c5e1f0a7b9d3c2e4f6a8b1c0d)");
  return [options] { return run(*options); };
}

const command revoke("revoke", "Shut out a member, or end one session", declare);

}  // namespace
}  // namespace touchline::cli
