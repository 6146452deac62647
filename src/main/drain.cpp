// drain, undrain and remove: taking machines and sites out of service, and putting them back.
#include <fmt/format.h>

#include "main/maintenance_options.h"

namespace touchline::cli {
namespace {

using step = int (*)(ctl::maintenance&, const ctl::name_list&);

action declare(CLI::App& app, const char* examples, step run) {
  auto options = std::make_shared<maintenance_options>();
  auto names = std::make_shared<ctl::name_list>();
  options->declare(app);
  app.add_option("names", *names, "Edge machines or whole sites")->required();
  app.footer(examples);
  return [options, names, run] {
    ctl::maintenance cluster = options->connect();
    return run(cluster, *names);
  };
}

int drain(ctl::maintenance& cluster, const ctl::name_list& names) {
  if (const std::uint64_t viewers = cluster.drain(names); viewers > 0) {
    fmt::print("No stored data depends on {} now, but {} viewers would not be moved.\n",
               fmt::join(names, ", "), viewers);
    fmt::print("Stopping it sends them to their fallbacks.\n");
    return 1;
  }
  fmt::print("Drained, and safe to stop: {}\n", fmt::join(names, ", "));
  return 0;
}

int undrain(ctl::maintenance& cluster, const ctl::name_list& names) {
  cluster.undrain(names);
  fmt::print("Back in service: {}\n", fmt::join(names, ", "));
  return 0;
}

int remove(ctl::maintenance& cluster, const ctl::name_list& names) {
  const std::uint64_t viewers = cluster.remove(names);
  fmt::print("Removed for good: {}\n", fmt::join(names, ", "));
  if (viewers > 0) {
    fmt::print("{} viewers would not be moved, and now use their fallbacks.\n", viewers);
  }
  fmt::print("Stop the processes. Leave their sections in the settings file: ids are never reused.\n");
  return 0;
}

const command drain_command("drain",
                            "Move viewers and data off machines or sites, and wait until they can be stopped",
                            [](CLI::App& app) {
                              return declare(app, R"(Examples:
  touchline drain --cluster /tmp/touchline s0-m1
  touchline drain --cluster /etc/touchline london paris)",
                                             drain);
                            });

const command undrain_command("undrain", "Put drained machines or sites back, once they are healthy",
                              [](CLI::App& app) {
                                return declare(app,
                                               "Example:\n  touchline undrain --cluster /tmp/touchline s0-m1",
                                               undrain);
                              });

const command remove_command("remove", "Drain machines or sites, and retire them for good",
                             [](CLI::App& app) {
                               return declare(app, "Example:\n  touchline remove --cluster /tmp/touchline s2",
                                              remove);
                             });

}  // namespace
}  // namespace touchline::cli
