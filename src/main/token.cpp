#include <fmt/core.h>

#include "ctl/cluster_file.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "util/bytes.h"

namespace touchline::cli {
namespace {

struct token_options {
  std::filesystem::path cluster;
  std::string kind = "member";
  std::string subject = "guest-" + util::to_hex(util::random_bytes(8));
  millis minutes = 360;
};

std::string token_for(const token_options& options) {
  const ctl::cluster_file cluster = ctl::read_cluster_file(options.cluster);
  if (options.kind == "member") {
    return ctl::mint_member_token(cluster.member_secret, options.subject, options.minutes * 60000);
  }
  if (options.kind == "monitor") {
    return cluster.monitor_token;
  }
  return options.kind == "operator" ? cluster.operator_token : cluster.publisher_token;
}

action declare(CLI::App& app) {
  auto options = std::make_shared<token_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("kind", options->kind, "Whose token (member)")
      ->check(CLI::IsMember({"member", "monitor", "operator", "publisher"}));
  app.add_option("--subject", options->subject, "The member's id (a new one)");
  app.add_option("--minutes", options->minutes, "How long a member's token lasts (360)")
      ->check(CLI::Range(1, 525600));
  app.footer(R"(Examples:
  touchline token --cluster /tmp/touchline --subject alice
  touchline token operator --cluster /tmp/touchline)");
  return [options] {
    fmt::print("{}\n", token_for(*options));
    return 0;
  };
}

const command token("token",
                    "Print a token: a new member's, the monitor's, the operator's or the publisher's",
                    declare);

}  // namespace
}  // namespace touchline::cli
