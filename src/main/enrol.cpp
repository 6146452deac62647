// `touchline enrol` and `touchline leave`. A host joins with `touchline start --join`.
#include <fmt/format.h>

#include <csignal>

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
    ctl::enrolment_server server(loop, *listen, options->cluster_json());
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
  return [here] {
    fmt::print(stderr, "Waiting for this edge's viewers and data to move.\n");
    fmt::print("Removed for good, and safe to stop: {}\n", ctl::leave_cluster(here->enrolment_folder()));
    return 0;
  };
}

const command enrol("enrol", "Let new hosts join as edges, and leave, by themselves", declare_enrol);
const command leave("leave", "Drain and remove this host's edge, which joined by itself", declare_leave);

}  // namespace
}  // namespace touchline::cli
