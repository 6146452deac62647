// The part of origin_status that describes the cluster, from the reports that the rest has gathered.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/origin_status.h"
#include "admin/shared_sessions.h"
#include "cluster/map_json.h"
#include "rpc/protocol.h"
#include "sessions/model/shard_layout.h"

namespace touchline::admin {
namespace {

using util::json;

constexpr std::size_t max_unready_listed = 32;
/// What the origins' timings allow for beyond `origin_rtt_ms`.
constexpr millis spare_round_trip_ms = 30;

bool any_in_state(const json& members, std::initializer_list<std::string_view> states) {
  return std::ranges::any_of(members, [&](const json& member) {
    return std::ranges::count(states, member.at("state").get<std::string>()) > 0;
  });
}

/// A network of one site is not meant to survive its loss.
bool fits_without_any_site(const machine_summary& network, const json& sites) {
  return sites.size() < 2 ||
         std::ranges::all_of(
             sites,
             [&](const json& site) {
               return network.viewers() + site.at("limit_with_reserve").get<std::uint64_t>() <=
                      network.limit_with_reserve();
             });
}

void list_silent_feeds(const std::vector<match_figures>& figures, millis now_ms, json& problems) {
  for (const match_figures& match : figures) {
    for (const event_feed& feed : match.silent_feeds(now_ms)) {
      problems.push_back(
          fmt::format("the supplier {}has sent {} no event for {} s, so its score may be wrong",
                      feed.source.empty() ? "" : util::dump(feed.source) + ' ', match.name,
                      (now_ms - feed.last_heard_ms) / 1000));
    }
  }
}

void list_missing_revocations(const cluster::cluster_map& map, json& problems) {
  if (map.doubted_before_epoch() != 0 && map.awaited_revocations().empty()) {
    problems.push_back(
        "no member can join, since no restored node has the revocations that were made after the backup. "
        "Restore again with --revocations, or with --no-revocations if you have no list");
  }
}

void list_barred(const cluster::cluster_map& map, json& problems) {
  for (const cluster::node_entry& node : map.nodes()) {
    if (node.barred()) {
      problems.push_back(fmt::format(
          "{0} is shut out, since it was removed before, but its shards still need it. If that lasts and you "
          "trust its host, start it from the backup and run 'touchline undrain {0}'",
          node.name()));
    }
  }
}

}  // namespace

void origin_status::list_cuts(json& problems) const {
  for (const node_id origin : view_.origins()) {
    std::vector<node_id> edges = origin == view_.self() ? cut_from() : std::vector<node_id>();
    if (const status_report* report = recent_report(origin)) {
      edges.assign(report->cut_from().begin(), report->cut_from().end());
    }
    if (!edges.empty() && view_.knows(edges.front())) {
      problems.push_back(fmt::format("{} hears {} machines only through other origins, such as {}",
                                     view_.node(origin).name(), edges.size(),
                                     view_.node(edges.front()).name()));
    }
  }
}

machine_status origin_status::status_of(node_id edge) const {
  const cluster::node_state state = view_.node(edge).state();
  const status_report* report = recent_report(edge);
  const bool heard_of = facts_.last_heard_ms(edge) > clock_.now_ms() - silent_after_ms;
  return {.drained = state == cluster::draining,
          .report = report,
          .silent = report == nullptr && !heard_of && (listened_long_enough() || state == cluster::dead),
          .problem = report == nullptr ? "" : problem_in(*report)};
}

/// Of a machine that is being drained. Nothing until it has reported since then, or is known to be silent.
std::optional<std::uint32_t> origin_status::viewers_left(node_id edge, const machine_status& machine) const {
  if (machine.report == nullptr) {
    return machine.silent ? std::optional(0U) : std::nullopt;
  }
  const std::uint64_t epoch = machine.report->epoch();  // 0 from a machine that has no map
  const bool current =
      epoch == 0 || epoch >= std::max(view_.node(edge).command_epoch(), view_.node(edge).restart_epoch());
  return current ? std::optional(machine.report->viewers() + machine.report->lingering()) : std::nullopt;
}

bool origin_status::last_reported_drained(node_id edge) const {
  const auto last = reports_.find(edge);
  return last != reports_.end() && !last->second.report.holds_deliveries() &&
         viewers_left(edge, {.report = &last->second.report}) == 0U;
}

std::vector<const status_report*> origin_status::recent_reports() const {
  std::vector<const status_report*> reports;
  for (node_id id = 0; view_.knows(id); ++id) {
    reports.push_back(view_.node(id).state() == cluster::removed ? nullptr : recent_report(id));
  }
  return reports;
}

origin_status::network_facts origin_status::survey(const std::vector<match_figures>& matches) const {
  return {cluster::shards_by_node(view_.map()), viewers_.count(recent_reports()),
          std::ranges::any_of(matches, [](const match_figures& match) {
            return match.counts_deliveries && match.segments > 0 && !match.totals_final;
          })};
}

/// Also adds the site's machines to `network`.
json origin_status::describe_site(site_id id, const network_facts& known, machine_summary& network) const {
  machine_summary summary;
  json silent = json::array();
  json unhealthy = json::array();
  json draining = json::array();
  json drained = json::array();
  for (const node_id edge : view_.machines_of(id)) {
    machine_status machine = status_of(edge);
    machine.viewers = known.viewers.at(edge);
    summary.add(machine);
    network.add(machine);
    const std::string& name = view_.node(edge).name();
    const bool holds_deliveries = machine.report != nullptr && machine.report->holds_deliveries();
    // One that is only cut off is as silent as one that has stopped.
    const bool may_hold_some = machine.silent && known.delivering && !last_reported_drained(edge);
    if (!machine.drained) {
      if (machine.silent) {
        silent.push_back(name);
      } else if (!machine.problem.empty()) {
        unhealthy.push_back({{"name", name}, {"problem", machine.problem}});
      }
    } else if (const auto viewers = viewers_left(edge, machine);
               known.shards.at(edge) == 0 && viewers == 0U && !holds_deliveries && !may_hold_some) {
      drained.push_back(name);
    } else {
      draining.push_back({{"name", name},
                          {"shards", known.shards.at(edge)},
                          {"viewers", viewers ? json(*viewers) : json()}});
      if (holds_deliveries) {
        draining.back()["holds_deliveries"] = true;
      }
      if (may_hold_some) {
        draining.back()["silent"] = true;
      }
    }
  }
  const auto& sites = view_.map().sites();
  const cluster::site_entry& site = sites[static_cast<int>(id)];
  json described{{"name", site.name()}, {"x", site.x()}, {"y", site.y()}};
  described.update(summary.to_json());
  described["silent"] = std::move(silent);
  described["unhealthy"] = std::move(unhealthy);
  described["slow"] = slow_machines_of(id);
  described["draining"] = std::move(draining);
  described["drained"] = std::move(drained);
  described["guests"] = json::object();
  for (const auto& [from, count] : summary.guests()) {
    if (count > 0 && from != id && from < static_cast<site_id>(sites.size())) {
      described["guests"][sites[static_cast<int>(from)].name()] = count;
    }
  }
  return described;
}

json origin_status::describe_origin(node_id id) const {
  json described{{"name", view_.node(id).name()}, {"url", view_.node(id).public_url()}};
  if (const std::string& region = view_.node(id).region(); !region.empty()) {
    described["region"] = region;
  }
  const status_report* report = recent_report(id);
  if (id != view_.self() && report == nullptr) {
    described["state"] = listened_long_enough() ? "down" : "unknown";
    return described;
  }
  const std::string problem = id == view_.self() ? own_problem() : problem_in(*report);
  described["state"] = problem.empty() ? "ok" : "unhealthy";
  if (!problem.empty()) {
    described["problem"] = problem;
  }
  return described;
}

json origin_status::describe_etcd() const {
  json members = json::array();
  for (const etcd_member& member : facts_.etcd_members) {
    const millis silent_ms = clock_.running_ms() - member.answered_ms.value_or(started_ms_);
    const char* heard = member.answered_ms ? "ok" : "unknown";
    members.push_back({{"name", member.name},
                       {"state", silent_ms < warm_up_ms ? heard : "down"},
                       {"answered_ms_ago", member.answered_ms ? json(silent_ms) : json()}});
  }
  return members;
}

std::vector<std::string> origin_status::unready_nodes() const {
  const std::uint32_t newest = newest_keys_generation();
  const bool keys_are_spreading =
      newest != keys_generation_seen_ || clock_.running_ms() - keys_changed_ms_ < silent_after_ms;
  const std::uint32_t awaited = keys_are_spreading ? newest : 0;
  const auto is_ready = [&](node_id id) {
    if (id == view_.self()) {
      return facts_.problem().empty() && facts_.keys.generation >= awaited;
    }
    const status_report* report = recent_report(id);
    return report != nullptr && !report->unready() && report->keys_generation() >= awaited;
  };
  std::vector<std::string> urls;
  for (node_id id = 0; view_.knows(id) && urls.size() < max_unready_listed; ++id) {
    const cluster::node_entry& node = view_.node(id);
    if ((node.state() == cluster::active || node.state() == cluster::dead) && !is_ready(id)) {
      urls.push_back(node.public_url());
    }
  }
  return urls;
}

void origin_status::list_video_problems(json& problems) const {
  const std::vector<std::string> own = facts_.video_problems();
  std::set<std::string> all(own.begin(), own.end());
  for (const node_id id : view_.origins()) {
    if (const status_report* report = recent_report(id)) {
      all.insert(report->video_problems().begin(), report->video_problems().end());
    }
  }
  std::ranges::copy(all, std::back_inserter(problems));
}

/// An origin that has no cluster time says so in the snapshot, and decides nothing by this.
millis origin_status::shown_time_ms() const {
  return time_.now_ms().value_or(clock_.wall_ms());
}

json origin_status::snapshot() const {
  machine_summary machines;
  json sites = json::array();
  const std::vector<match_figures> figures = matches_with_audiences();
  const network_facts known = survey(figures);
  for (site_id id = 0; id < static_cast<site_id>(view_.map().sites_size()); ++id) {
    if (!view_.machines_of(id).empty()) {
      sites.push_back(describe_site(id, known, machines));
    }
  }
  json origins = json::array();
  for (const node_id id : view_.origins()) {
    origins.push_back(describe_origin(id));
  }
  json matches = json::array();
  json lost = json::array();
  for (const match_figures& match : figures) {
    matches.push_back(match.to_json(shown_time_ms()));
    for (const auto& loss : view_.map().losses()) {
      if (loss.match() == match.id) {
        lost.push_back({{"match", match.name},
                        {"shard", loss.has_shard() ? json(loss.shard()) : json()},
                        {"impressions", loss.impressions()}});
      }
    }
  }
  json network = machines.to_json();
  const std::size_t short_shards = sessions::short_shards(view_.map());
  network["short_shards"] = short_shards;
  network["keys_generation"] = newest_keys_generation();
  json etcd = describe_etcd();
  json problems = json::array();
  if (short_shards > 0) {
    problems.push_back(
        fmt::format("{} shards are short of replicas, and survive fewer faults until they have been copied",
                    short_shards));
  }
  if (machines.without_feed() > 0) {
    problems.push_back(fmt::format("{} machines lack the feed", machines.without_feed()));
  }
  if (const rpc::peer_protocols foreign = facts_.foreign_peers(); !foreign.empty()) {
    problems.push_back(protocol_problem(view_, foreign));
  }
  list_cuts(problems);
  list_barred(view_.map(), problems);
  list_missing_revocations(view_.map(), problems);
  list_video_problems(problems);
  list_silent_feeds(figures, shown_time_ms(), problems);
  if (const std::vector<std::string> stale = stale_totals(figures); !stale.empty()) {
    const std::string whose =
        stale.size() == 1 ? stale[0] : fmt::format("{} matches, such as {},", stale.size(), stale.back());
    problems.push_back(fmt::format("the totals of {} are over {} s old", whose, stale_totals_ms / 1000));
  }
  if (machines.state() != "down" &&
      (!problems.empty() || any_in_state(origins, {"down", "unhealthy"}) || any_in_state(etcd, {"down"}) ||
       any_in_state(matches, {"stalled", "lagging"}))) {
    network["state"] = "degraded";
  }
  if (!fits_without_any_site(machines, sites)) {  // the state goes on telling how the load is borne
    problems.push_back("the audience would not fit without the largest site");
  }
  if (const millis trip_ms = facts_.round_trip_ms();
      trip_ms > view_.map().origin_rtt_ms() + spare_round_trip_ms) {
    problems.push_back(
        fmt::format("the origins are {} ms apart, but origin_rtt_ms is {}; raise it, and run 'touchline add'",
                    trip_ms, view_.map().origin_rtt_ms()));
  }
  return {{"time", shown_time_ms()},          {"seen_by", view_.node(view_.self()).name()},
          {"epoch", view_.map().epoch()},     {"network", std::move(network)},
          {"sites", std::move(sites)},        {"origins", std::move(origins)},
          {"matches", std::move(matches)},    {"lost", std::move(lost)},
          {"etcd", std::move(etcd)},          {"problems", std::move(problems)},
          {"unready", unready_nodes()},       {"shared_sessions", to_json(shared_sessions())},
          {"protocol", rpc::protocol_number}, {"nodes_of_other_protocols", facts_.foreign_peers().size()}};
}

}  // namespace touchline::admin
