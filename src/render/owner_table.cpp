#include "render/owner_table.h"

#include <algorithm>
#include <numeric>

#include "model/tunables.h"
#include "render/render.pb.h"
#include "util/log.h"

namespace touchline::render {
namespace {

/// The most of a site that is ejected at once, but at least one machine.
constexpr double max_ejected_share = 0.1;

constexpr std::uint32_t max_threads = 256;

}  // namespace

prometheus::Counter& failover_counter(const char* why) {
  return util::counter("touchline_makers_covered_total",
                       "Times that a site peer's composites were requested elsewhere.", {{"why", why}});
}

owner_table::owner_table(util::scheduler& clock, cluster::map_view& view, cluster::gossip& gossip,
                         const cluster::peer_health& health, std::uint32_t threads,
                         std::function<double()> own_slowdown, std::function<bool(node_id)> is_slow)
    : view_(view),
      gossip_(gossip),
      health_(health),
      threads_(threads),
      own_slowdown_(std::move(own_slowdown)),
      is_slow_(std::move(is_slow)),
      announce_timer_(clock),
      ejections_(failover_counter("slow")) {
  build_roster();
  view_.watch([this] { build_roster(); });
  gossip_.on_site_message(cluster::topic::render, [this](node_id from, std::string_view bytes) {
    wire::site_note note;
    if (!note.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return;
    }
    if (std::exchange(peers_[from].threads, note.threads()) != note.threads()) {
      build_roster();
    }
    peers_[from].slowdown = note.slowdown();
  });
  announce_timer_.every(segment_period_ms / 2, [this] { announce(); });
}

void owner_table::announce() {
  wire::site_note note;
  note.set_threads(threads_);
  note.set_slowdown(static_cast<float>(own_slowdown_()));
  gossip_.tell_site(cluster::topic::render, note.SerializeAsString());
  eject_outliers();
}

void owner_table::build_roster() {
  const auto threads_of = [this](node_id machine) {
    const std::uint32_t said = peers_[machine].threads;
    return std::clamp(said != 0 ? said : threads_, 1U, max_threads);
  };
  std::vector<node_id> machines = view_.machines_of(view_.own_site());
  if (std::ranges::find(machines, view_.self()) == machines.end()) {
    machines.push_back(view_.self());  // removed from the map, but still running
  }
  std::uint32_t share = 0;
  for (const node_id machine : machines) {
    share = std::gcd(share, threads_of(machine));
  }
  roster_.clear();
  for (const node_id machine : machines) {
    roster_.insert(roster_.end(), threads_of(machine) / std::max(share, 1U), machine);
  }
}

node_id owner_table::choose(combination variant, const model::catalogue& choices) const {
  const node_id owner = owner_of(variant, choices, roster_, [this](node_id each) {
    return health_.panicking() ? !is_ejected(each) : usable(each);
  });
  return usable(owner) ? owner : view_.self();
}

bool owner_table::is_ejected(node_id machine) const {
  return std::ranges::find(ejected_, machine) != ejected_.end() || is_slow_(machine);
}

bool owner_table::usable(node_id machine) const {
  return !is_ejected(machine) && (machine == view_.self() || health_.responsive(machine));
}

void owner_table::report_slowdown(node_id machine, double slowdown) {
  peers_[machine].slowdown = slowdown;
  eject_outliers();
}

void owner_table::eject_outliers() {
  if (health_.panicking()) {
    return;
  }
  peers_[view_.self()].slowdown = own_slowdown_();
  std::vector<std::pair<double, node_id>> ranked;
  for (const node_id machine : view_.machines_of(view_.own_site())) {
    const double slowdown = peers_[machine].slowdown;
    if (slowdown > 0 && (machine == view_.self() || health_.responsive(machine))) {
      ranked.emplace_back(slowdown, machine);
    }
  }
  std::ranges::sort(ranked, std::greater{});
  // When many are slow the cause is common to them, and moving their work only adds to it.
  const auto max_ejected = std::max<std::size_t>(
      1, static_cast<std::size_t>(static_cast<double>(ranked.size()) * max_ejected_share));
  const std::vector<node_id> before = std::exchange(ejected_, {});
  for (std::size_t place = 0; place < std::min(max_ejected, ranked.size() / 2); ++place) {
    const auto [slowdown, machine] = ranked[place];
    if (slowdown < tune::outlier_ratio() * ranked[ranked.size() / 2].first) {
      return;
    }
    ejected_.push_back(machine);
    if (std::ranges::find(before, machine) == before.end()) {
      ejections_.Increment();
      log::warn("ejecting a slow machine from compositing", {{"machine", view_.node(machine).name()}});
    }
  }
}

}  // namespace touchline::render
