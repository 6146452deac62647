#include <fmt/format.h>

#include "backup/revocation_copy.h"
#include "ctl/operator_client.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

struct erase_options {
  std::filesystem::path cluster;
  std::string member;
};

int run(const erase_options& options) {
  const ctl::cluster_file cluster = ctl::origins_of(ctl::read_cluster_file(options.cluster));
  const util::json epoch = ctl::request_cluster(cluster, "GET", "/v1/cluster").at("epoch");
  try {
    ctl::request_cluster(cluster, "POST", "/v1/cluster/members/erase?after=" + epoch.dump(),
                         util::dump({{"sub", options.member}}));
  } catch (const ctl::refusal& refused) {
    if (refused.status != 404) {
      throw;
    }
    fmt::print(stderr, "These origins keep no list of erasures. Run this again once they are upgraded.\n");
  }
  backup::keep_revocations(options.cluster);
  const util::json matches = ctl::request_cluster(cluster, "GET", "/v1/matches").at("matches");
  std::size_t ended = 0;
  for (const util::json& match : matches) {
    const std::string target =
        fmt::format("/v1/matches/{}/members/erase", match.at("match").get<std::string>());
    ended += ctl::request_cluster(cluster, "POST", target, util::dump({{"sub", options.member}}))
                 .at("sessions_ended")
                 .get<std::size_t>();
  }
  fmt::print("The member is erased from every match. Matches: {}. Sessions ended: {}.\n", matches.size(),
             ended);
  return 0;
}

action declare_erase(CLI::App& app) {
  auto options = std::make_shared<erase_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--member", options->member, "The `sub` of the member's tokens")->required();
  app.footer(R"(The sponsors' totals stay as they are. If it fails part of the way, run it again.

Example:
  touchline erase --cluster live --member alice)");
  return [options] { return run(*options); };
}

const command erase("erase", "End a member's sessions, and forget whose they were", declare_erase);

}  // namespace
}  // namespace touchline::cli
