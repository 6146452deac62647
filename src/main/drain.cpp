// drain, undrain and remove: taking machines and sites out of service, and putting them back.
#include <fmt/format.h>

#include "backup/revocation_copy.h"
#include "main/maintenance_options.h"

namespace touchline::cli {
namespace {

using step = int (*)(const maintenance_options&, const ctl::name_list&);

action declare_drain(CLI::App& app, const char* examples, step run) {
  auto options = std::make_shared<maintenance_options>();
  auto names = std::make_shared<ctl::name_list>();
  options->declare(app);
  app.add_option("names", *names, "Machines or whole sites")->required();
  app.footer(examples);
  return [options, names, run] { return run(*options, *names); };
}

int drain(const maintenance_options& options, const ctl::name_list& names) {
  if (const std::uint64_t viewers = options.connect().drain(names); viewers > 0) {
    fmt::print("No stored data depends on {} now, but {} viewers would not be moved.\n",
               fmt::join(names, ", "), viewers);
    fmt::print("Stopping it sends them to their fallbacks.\n");
    return 1;
  }
  fmt::print("Drained, and safe to stop: {}\n", fmt::join(names, ", "));
  return 0;
}

int undrain(const maintenance_options& options, const ctl::name_list& names) {
  options.connect().undrain(names);
  fmt::print("Back in service: {}\n", fmt::join(names, ", "));
  return 0;
}

int remove(const maintenance_options& options, const ctl::name_list& names) {
  ctl::maintenance cluster = options.connect();
  const ctl::name_list all_origins = cluster.origins_in_state();
  ctl::name_list origins;
  ctl::name_list others;
  for (const std::string& name : names) {
    (std::ranges::count(all_origins, name) > 0 ? origins : others).push_back(name);
  }
  const std::uint64_t viewers = others.empty() ? 0 : cluster.remove(others);
  backup::keep_revocations(options.cluster);
  for (const std::string& origin : origins) {
    cluster.remove_origin(origin, options.cluster);
  }
  fmt::print("Removed for good: {}\n", fmt::join(names, ", "));
  if (viewers > 0) {
    fmt::print("{} viewers would not be moved, and now use their fallbacks.\n", viewers);
  }
  fmt::print("Stop the processes. Leave their sections in the settings file: ids are never reused.\n");
  if (!origins.empty()) {
    fmt::print("The settings have changed, so copy them to the origin hosts.\n");
  }
  return 0;
}

const command drain_command("drain",
                            "Move viewers and data off machines or sites, and wait until they can be stopped",
                            [](CLI::App& app) {
                              return declare_drain(app, R"(Examples:
  touchline drain --cluster /tmp/touchline s0-m1
  touchline drain --cluster /etc/touchline london paris)",
                                                   drain);
                            });

const command undrain_command(
    "undrain", "Put drained machines or sites back, once they are healthy", [](CLI::App& app) {
      return declare_drain(app, "Example:\n  touchline undrain --cluster /tmp/touchline s0-m1", undrain);
    });

const command remove_command("remove", "Retire edges, sites or origins for good", [](CLI::App& app) {
  return declare_drain(app, "Example:\n  touchline remove --cluster /tmp/touchline s2", remove);
});

}  // namespace
}  // namespace touchline::cli
