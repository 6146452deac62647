#include <fmt/core.h>

#include "ctl/cluster_file.h"
#include "ctl/enrolment_token.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "util/bytes.h"

namespace touchline::cli {
namespace {

struct token_options {
  std::filesystem::path cluster;
  std::string kind = "member";
  std::string subject = "guest-" + util::to_hex(util::random_bytes(8));
  std::optional<millis> minutes;
  std::string site;
};

std::string token_for(const token_options& options) {
  const ctl::cluster_file cluster = ctl::read_cluster_file(options.cluster);
  if (options.kind == "member") {
    return ctl::mint_member_token(cluster.member_secret, options.subject,
                                  options.minutes.value_or(360) * 60000);
  }
  if (options.kind == "join") {
    if (std::ranges::count(cluster.sites, options.site, &ctl::site_record::name) == 0) {
      throw std::runtime_error("give --site one of the cluster's sites, for the hosts to join");
    }
    return ctl::enrolment_token::to_join(cluster.operator_token, options.site,
                                         options.minutes.value_or(30) * 60000)
        .text();
  }
  if (options.kind == "monitor") {
    return cluster.monitor_token;
  }
  return options.kind == "operator" ? cluster.operator_token : cluster.publisher_token;
}

action declare_token(CLI::App& app) {
  auto options = std::make_shared<token_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("kind", options->kind, "Whose token (member)")
      ->check(CLI::IsMember({"member", "monitor", "operator", "publisher", "join"}));
  app.add_option("--site", options->site, "The site that a join token lets hosts join");
  app.add_option("--subject", options->subject, "The member's id (a new one)");
  app.add_option("--minutes", options->minutes, "How long a member's token lasts (360), or a join token (30)")
      ->check(CLI::Range(1, 525600));
  app.footer(R"(Examples:
  touchline token --cluster /tmp/touchline --subject alice
  touchline token operator --cluster /tmp/touchline)");
  return [options] {
    fmt::print("{}\n", token_for(*options));
    return 0;
  };
}

const command token(
    "token", "Print a token: a new member's, the monitor's, the operator's, the publisher's or a new host's",
    declare_token);

}  // namespace
}  // namespace touchline::cli
