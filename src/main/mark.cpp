// `touchline mark`.
#include <fmt/format.h>

#include "ctl/operator_client.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

struct mark_options {
  std::filesystem::path cluster;
  std::string match;
  std::uint32_t duration_s = 120;
};

int run(const mark_options& options) {
  const ctl::cluster_file origins = ctl::origins_of(ctl::read_cluster_file(options.cluster));
  ctl::request_cluster(
      origins, "PUT",
      fmt::format("/v1/matches/{}/mark?after={}", options.match, ctl::match_version(origins, options.match)),
      util::dump({{"duration_s", options.duration_s}}));
  if (options.duration_s == 0) {
    fmt::print("{} is no longer marked.\n", options.match);
  } else {
    fmt::print(
        "The next {} s of {} are marked. Record the restream, and give the clip to `touchline trace`.\n",
        options.duration_s, options.match);
  }
  return 0;
}

action declare_mark(CLI::App& app) {
  auto options = std::make_shared<mark_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--match,match", options->match, "The match")->required()->check(check_match_name);
  app.add_option("--for", options->duration_s, "Seconds of video to mark. 0 ends the mark (120)");
  app.footer(R"(Example:
  touchline mark final --cluster /tmp/touchline --for 120)");
  return [options] { return run(*options); };
}

const command mark("mark", "Mark each session's picture for a while, so that a restream can be traced",
                   declare_mark);

}  // namespace
}  // namespace touchline::cli
