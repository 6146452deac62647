// Plays the schedule of scenarios/cascade.toml against real directors in simulation. Prints one line of
// results, and can write each site's viewers, second by second.
#include <fmt/format.h>
#include <fmt/os.h>

#include <CLI/CLI.hpp>

#include "rivals.h"
#include "support/simulated_audience.h"

namespace touchline::experiments {
namespace {

constexpr int duration_s = 240;
constexpr int isolate_s = 70;
constexpr int kill_s = 150;
constexpr int heal_s = 200;
constexpr int leaves_every_s = 3600;

struct settings {
  std::string design = "touchline";
  testing::site_layout layout{.sites = 40, .machines = 25, .capacity = 1300, .full_burst_ms = 250};
  std::uint32_t per_machine = 1200;
  int ramp_s = 40;
  int run_s = duration_s;
  std::string loads_file;
};

class cascade {
 public:
  explicit cascade(const settings& chosen) : chosen_(chosen), sites_(chosen.layout) {}

  void play() {
    for (site_id site = 0; site < sites_.layout.sites; ++site) {
      audience_.join(site, chosen_.per_machine * sites_.layout.machines, millis{1000} * chosen_.ramp_s, true);
    }
    for (int second = 0; second < chosen_.run_s; ++second) {
      happen(second);
      churn();
      sites_.world.run_for(1000);
      record(second + 1);
    }
  }

  void report() {
    const auto& seen = audience_.seen;
    std::size_t max_peers = 0;
    for (node_id id = 0; id < sites_.count(); ++id) {
      max_peers = std::max(max_peers, sites_.world[id].contacted.size());
    }
    fmt::print(
        "design={} seed={} full_burst_ms={} fullest_10s_after_faults={} max_sites_over={} "
        "bystanders_hurt={} "
        "late_share={:.5f} timeouts_at_healthy={} displaced_max_ms={} moves={} joins_refused={} "
        "slowest_join_ms={} "
        "away_at_end={} max_peers={}\n",
        chosen_.design, sites_.layout.seed, sites_.layout.full_burst_ms, fmt::join(fullest_, ","),
        max_sites_over_, seen.bystanders_hurt, static_cast<double>(seen.late) / static_cast<double>(seen.due),
        seen.timeouts_at_healthy_machines, seen.displaced_longest_wait_ms, seen.moves, seen.joins_refused,
        seen.slowest_join_ms, audience_.away_from_home(), max_peers);
    if (!chosen_.loads_file.empty()) {
      fmt::output_file(chosen_.loads_file).print("{}", loads_);
    }
  }

 private:
  void happen(int second) {
    if (second == isolate_s) {
      const auto loads = watching_by_site();
      silent_ = std::ranges::max_element(loads) - loads.begin();
      audience_.note_fault();
      sites_.isolate(silent_);
    } else if (second == kill_s) {
      audience_.note_fault();
      std::ranges::for_each(neighbour(), [this](node_id id) { sites_.kill(id); });
    } else if (second == heal_s) {
      sites_.heal();
      std::ranges::for_each(neighbour(), [this](node_id id) { sites_.start(id); });
    }
  }

  std::vector<node_id> neighbour() {
    return sites_.machines_of(cluster::sites_near(sites_.map, silent_).front());
  }

  void churn() {
    for (std::size_t leaver = audience_.viewers.size() / leaves_every_s; leaver > 0; --leaver) {
      auto& who = audience_.viewers[sites_.world.random() % audience_.viewers.size()];
      if (who.watching) {
        audience_.leave(who);
        audience_.join(who.session.nearest_site, 1, 0, true);
      }
    }
  }

  std::vector<std::uint32_t> watching_by_site() {
    std::vector<std::uint32_t> loads(sites_.layout.sites);
    const auto by_machine = audience_.watching_by_machine();
    for (node_id id = 0; id < sites_.count(); ++id) {
      loads[sites_.site_of(id)] += by_machine[id];
    }
    return loads;
  }

  void record(int second) {
    const auto loads = watching_by_site();
    loads_ += fmt::format("{},{}\n", second, fmt::join(loads, ","));
    if (second == isolate_s + 10 || second == kill_s + 10) {
      fullest_.push_back(std::ranges::max(audience_.watching_by_machine()));
    }
    const std::uint32_t site_capacity = sites_.layout.capacity * sites_.layout.machines;
    if (second >= isolate_s + 10 && (second < kill_s || second >= kill_s + 10)) {
      max_sites_over_ = std::max(
          max_sites_over_, std::ranges::count_if(loads, [&](auto load) { return load > site_capacity; }));
    }
  }

  const settings& chosen_;
  testing::simulated_sites sites_;
  testing::simulated_audience audience_{sites_};
  site_id silent_ = 0;
  std::vector<std::uint32_t> fullest_;
  std::ptrdiff_t max_sites_over_ = 0;
  std::string loads_;
};

int run(int argc, char** argv) {
  settings chosen;
  CLI::App app("Two neighbouring sites are lost at the peak, in simulation.");
  app.add_option("--design", chosen.design)
      ->check(CLI::IsMember({"touchline", "ring", "ring-bounded", "scatter"}));
  app.add_option("--seed", chosen.layout.seed);
  app.add_option("--sites", chosen.layout.sites)->check(CLI::Range(3, 1000));
  app.add_option("--machines", chosen.layout.machines)->check(CLI::PositiveNumber);
  app.add_option("--capacity", chosen.layout.capacity)->check(CLI::PositiveNumber);
  app.add_option("--full-burst-ms", chosen.layout.full_burst_ms,
                 "How long a machine at capacity takes to answer all");
  app.add_option("--viewers-per-machine", chosen.per_machine);
  app.add_option("--ramp-s", chosen.ramp_s, "The audience joins within this time");
  app.add_option("--run-s", chosen.run_s);
  app.add_option("--loads", chosen.loads_file, "Writes CSV: the second, then each site's viewers");
  CLI11_PARSE(app, argc, argv);
  if (chosen.design != "touchline") {
    chosen.layout.make_placement_service = std::bind_front(make_rival, designs().at(chosen.design));
  }
  cascade match(chosen);
  match.play();
  match.report();
  return 0;
}

}  // namespace
}  // namespace touchline::experiments

int main(int argc, char** argv) try {
  return touchline::experiments::run(argc, argv);
} catch (const std::exception& failure) {
  static_cast<void>(std::fputs(failure.what(), stderr));
  return 1;
}
