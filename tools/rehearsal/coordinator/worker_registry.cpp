#include "rehearsal/coordinator/worker_registry.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace touchline::rehearsal {

worker_registry::worker_registry(io::loop& owner, std::size_t workers, wire::plan plan,
                                 const name_table& names, counters& results)
    : loop_(owner),
      expected_(workers),
      plan_(std::move(plan)),
      names_(names),
      results_(results),
      overlays_(names, results) {}

void worker_registry::broadcast(wire::update update) {
  facts_.apply(update);
  updates_.push_back(std::move(update));
}

void worker_registry::handle_report(wire::report& report, wire::reply& reply) {
  if (!members_.contains(report.worker()) && (members_.size() == expected_ || report.serial() > 1)) {
    reply.set_refusal(
        fmt::format("this worker is not one of the coordinator's {}; check --workers", expected_));
    return;
  }
  const auto [entry, added] = members_.try_emplace(report.worker());
  member& from = entry->second;
  from.last_report_ms = loop_.now_ms();
  for (std::size_t i = report.updates_seen(); i < updates_.size(); ++i) {
    *reply.add_update() = updates_[i];
  }
  if (report.serial() > from.latest.serial()) {
    merge_report(report, reply);
    from.latest = std::move(report);
  }
  if (added && members_.size() == expected_) {
    assign_viewers();
  }
  reply.set_refusal(problem_);
  if (members_.size() == expected_ && from.latest.stage() == wire::waiting) {
    *reply.mutable_plan() = from.plan;
  }
}

void worker_registry::merge_report(wire::report& report, wire::reply& reply) {
  results_.merge(report.counters_delta());
  for (const wire::overlay_seen& seen : report.overlays_seen()) {
    if (overlays_.enter(seen,
                        static_cast<std::uint32_t>(reply.proofs_to_check_size()) < report.proofs_wanted())) {
      *reply.add_proofs_to_check() = seen;
    }
  }
  sessions_.insert(sessions_.end(), report.sessions().begin(), report.sessions().end());
  report.clear_counters_delta();
  report.clear_overlays_seen();
  report.clear_sessions();
}

void worker_registry::assign_viewers() {
  std::uint32_t number = 0;
  for (auto& [id, each] : members_) {
    each.plan = plan_;
    each.plan.set_worker_number(number++);
    each.plan.set_workers(static_cast<std::uint32_t>(members_.size()));
  }
  for (node_index node = 0; node < names_.file().nodes.size(); ++node) {
    std::vector<wire::part*> players;
    for (auto& [id, each] : members_) {
      wire::part* part = each.plan.add_parts();
      const auto& offered = each.latest.machines();
      if (offered.empty() || std::ranges::find(offered, names_.name(node)) != offered.end()) {
        part->set_rank(static_cast<std::uint32_t>(players.size()));
        players.push_back(part);
      }
    }
    for (wire::part* part : players) {
      part->set_of(static_cast<std::uint32_t>(players.size()));
    }
    if (const auto site = names_.site_of(node); site && players.empty()) {
      problem_ = fmt::format("no worker plays the viewers of {}; name site {} in a worker's --sites",
                             names_.name(node), names_.site_name(*site));
    }
  }
}

std::size_t worker_registry::workers_at(wire::stage stage) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      members_, [&](const auto& entry) { return entry.second.latest.stage() == stage; }));
}

bool worker_registry::is_lost(const member& worker) const {
  constexpr millis silence_ms = 35'000;
  return worker.latest.stage() != wire::done && loop_.now_ms() - worker.last_report_ms > silence_ms;
}

std::size_t worker_registry::workers_lost() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(members_, [&](const auto& entry) { return is_lost(entry.second); }));
}

std::string worker_registry::unfinished() const {
  constexpr std::size_t max_named = 10;
  std::set<std::string> named;
  for (const auto& [id, each] : members_) {
    if (each.latest.stage() != wire::done && named.size() < max_named) {
      const millis last_ms = loop_.wall_ms() - (loop_.now_ms() - each.last_report_ms);
      named.insert(is_lost(each)
                       ? fmt::format("{} went silent at {} s", each.latest.host(), facts_.second(last_ms))
                       : each.latest.host() + " was still busy");
    }
  }
  return named.empty() ? ""
                       : fmt::format("{} of {} workers did not finish ({})",
                                     expected_ - workers_at(wire::done), expected_, fmt::join(named, "; "));
}

audience_now worker_registry::audience() const {
  audience_now sum{.by_node = std::vector<std::uint32_t>(names_.file().nodes.size()),
                   .by_site = std::vector<std::uint32_t>(names_.site_count())};
  for (const auto& [id, each] : members_) {
    sum.cpu_s += each.latest.cpu_s();
    if (is_lost(each)) {
      continue;
    }
    sum.viewers += each.latest.viewers();
    sum.clock_error_ms = std::max(sum.clock_error_ms, each.latest.clock_error_ms());
    sum.server_clock_error_ms = std::max(sum.server_clock_error_ms, each.latest.server_clock_error_ms());
    for (const auto& [node, viewers] : each.latest.viewers_by_node()) {
      if (const auto site = names_.site_of(node)) {
        sum.by_node[node] += viewers;
        sum.by_site[*site] += viewers;
      }
    }
  }
  return sum;
}

}  // namespace touchline::rehearsal
