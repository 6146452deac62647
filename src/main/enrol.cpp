// `touchline enrol` and `touchline leave`. A host joins with `touchline start --join`.
#include <fmt/format.h>

#include <csignal>

#include "backup/revocation_copy.h"
#include "ctl/enrolment_client.h"
#include "ctl/enrolment_server.h"
#include "main/host_options.h"
#include "main/maintenance_options.h"

namespace touchline::cli {
namespace {

action declare_enrol(CLI::App& app) {
  auto options = std::make_shared<maintenance_options>();
  auto listen = std::make_shared<std::string>();
  add_cluster_option(app, options->cluster);
  app.add_option("--listen", *listen, "The address and port that new hosts can reach")->required();
  app.footer(R"(Example:
  touchline enrol --cluster live --listen 10.0.0.5:7800 &
  touchline token join --cluster live --site london
  (on each new host) touchline start --join http://10.0.0.5:7800 --token TOKEN --data-dir /var/lib/touchline)");
  return [options, listen] {
    ctl::read_cluster_file(options->cluster);
    io::loop loop;
    for (const int signal : {SIGINT, SIGTERM}) {
      loop.on_signal(signal, [&loop] { loop.stop(); });
    }
    ctl::enrolment_server server(loop, *listen, options->cluster_json(),
                                 [&] { backup::keep_revocations(options->cluster); });
    fmt::print(stderr, "Hosts can join and leave at http://{}\n", *listen);
    loop.run();
    return 0;
  };
}

action declare_leave(CLI::App& app) {
  auto here = std::make_shared<host_options>(host_options{.data_dir = "/var/lib/touchline"});
  app.add_option("--data-dir", here->data_dir,
                 "As it was given to 'touchline start --join' (/var/lib/touchline)");
  app.footer(
      "The edge must still be running, and so must 'touchline enrol'.\n\nExample:\n  sudo touchline leave");
  auto force = std::make_shared<bool>();
  app.add_flag("--force", *force, "Remove it without waiting for its viewers to move");
  return [here, force] {
    fmt::print(stderr, "Waiting for this edge's viewers and data to move.\n");
    const auto [edge, viewers] = ctl::leave_cluster(here->enrolment_folder(), *force);
    if (viewers > 0) {
      fmt::print(
          "{} is drained, but {} viewers would not be moved, so it is not removed. Run this again, or with "
          "--force.\n",
          edge, viewers);
      return 1;
    }
    fmt::print("Removed for good, and safe to stop: {}\n", edge);
    return 0;
  };
}

const command enrol("enrol", "Let new hosts join as edges, and leave, by themselves", declare_enrol);
const command leave("leave", "Drain and remove this host's edge, which joined by itself", declare_leave);

}  // namespace
}  // namespace touchline::cli
