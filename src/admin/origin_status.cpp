#include "admin/origin_status.h"

#include <algorithm>

#include "admin/status.h"
#include "cluster/map_json.h"
#include "sessions/model/shard_layout.h"

namespace touchline::admin {
namespace {

using util::json;

constexpr millis silent_after_ms = 3 * status_period_ms;
/// Other nodes take up to a second to connect to an origin that has restarted.
constexpr millis warm_up_ms = silent_after_ms + 1000;

bool any_in_state(const json& members, std::initializer_list<std::string_view> states) {
  return std::ranges::any_of(members, [&](const json& member) {
    return std::ranges::count(states, member.at("state").get<std::string>()) > 0;
  });
}

}  // namespace

origin_status::origin_status(util::scheduler& clock, const cluster::cluster_clock& time,
                             const cluster::map_view& view, cluster::broadcaster& sites, origin_facts facts)
    : clock_(clock), time_(time), view_(view), sites_(sites), facts_(std::move(facts)) {
  std::ranges::transform(match_state_names, matches_by_state_.begin(), [](std::string_view state) {
    return &util::gauge("touchline_matches", "Matches, by how their video is coming in.",
                        {{"state", std::string(state)}});
  });
  sites_.on_report(cluster::topic::status, std::bind_front(&origin_status::on_report, this));
  ticks_.every(status_period_ms, [this] { tick(); });
}

void origin_status::on_report(node_id from, std::string_view bytes) {
  status_report report;
  if (view_.knows(from) && report.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    snapshot_wanted_ = snapshot_wanted_ || report.snapshot_wanted();
    reports_[from] = {clock_.running_ms(), std::move(report)};
    answer_held();
  }
}

void origin_status::tick() {
  status_report own;
  own.set_problem(facts_.problem());
  facts_.report_to_origins(own.SerializeAsString());
  healthy_.Set(own.problem().empty() ? 1 : 0);

  std::array<int, match_state_names.size()> counts{};
  for (const match_figures& match : facts_.matches()) {
    ++counts.at(static_cast<std::size_t>(match.state(shown_time_ms())));
  }
  for (std::size_t state = 0; state < counts.size(); ++state) {
    matches_by_state_.at(state)->Set(counts.at(state));
  }

  answer_held();
  if (std::exchange(snapshot_wanted_, false) && ready() && !isolated() && !behind()) {
    sites_.announce(cluster::topic::status, util::dump(snapshot()));
  }
}

void origin_status::serve(http::response_handle reply) {
  if (held_.size() == max_held_status_requests) {
    reply.problem(503, "This origin has just started. Ask another.", "Retry-After: 1\r\n");
    return;
  }
  held_.push_back(reply);
  answer_held();
}

void origin_status::answer_held() {
  if (held_.empty() || !ready()) {
    return;
  }
  for (const http::response_handle& reply : std::exchange(held_, {})) {
    if (isolated()) {
      reply.problem(503, "This origin hears no other node, so it cannot tell how they are. Ask another.");
    } else if (behind()) {
      reply.problem(503, "This origin cannot read etcd, and others can. Ask another.");
    } else {
      reply.json(200, util::dump(snapshot()));
    }
  }
}

bool origin_status::listened_long_enough() const {
  return clock_.running_ms() - started_ms_ >= warm_up_ms;
}

bool origin_status::ready() const {
  for (node_id id = 0; view_.knows(id) && !listened_long_enough(); ++id) {
    if (id != view_.self() && view_.node(id).state() == cluster::active && !reports_.contains(id)) {
      return false;
    }
  }
  return true;
}

bool origin_status::isolated() const {
  return view_.origins().size() > 1 && std::ranges::none_of(reports_, [this](const auto& entry) {
           return recent_report(entry.first) != nullptr;
         });
}

bool origin_status::behind() const {
  return !facts_.current() && std::ranges::any_of(reports_, [this](const auto& entry) {
    const status_report* report = recent_report(entry.first);
    return report != nullptr && report->current();
  });
}

const status_report* origin_status::recent_report(node_id node) const {
  const auto found = reports_.find(node);
  return found != reports_.end() && clock_.running_ms() - found->second.at_ms < silent_after_ms
             ? &found->second.report
             : nullptr;
}

machine_status origin_status::status_of(node_id edge) const {
  const cluster::node_state state = view_.node(edge).state();
  const status_report* report = recent_report(edge);
  const bool heard_of = facts_.last_heard_ms(edge) > clock_.now_ms() - silent_after_ms;
  return {.drained = state == cluster::draining,
          .report = report,
          .silent = report == nullptr && !heard_of && (listened_long_enough() || state == cluster::dead)};
}

/// Of a machine that is being drained. Nothing until it has reported since then, or is known to be silent.
std::optional<std::uint32_t> origin_status::viewers_left(node_id edge, const machine_status& machine) const {
  if (machine.report == nullptr) {
    return machine.silent ? std::optional(0U) : std::nullopt;
  }
  const std::uint64_t epoch = machine.report->epoch();  // 0 from a machine that has no map
  const bool current = epoch == 0 || epoch >= view_.node(edge).command_epoch();
  return current ? std::optional(machine.report->viewers() + machine.report->lingering()) : std::nullopt;
}

/// Also adds the site's machines to `network`.
json origin_status::describe_site(site_id id, const std::vector<int>& shards,
                                  machine_summary& network) const {
  machine_summary summary;
  json silent = json::array();
  json draining = json::array();
  json drained = json::array();
  for (const node_id edge : view_.machines_of(id)) {
    const machine_status machine = status_of(edge);
    summary.add(machine);
    network.add(machine);
    const std::string& name = view_.node(edge).name();
    if (!machine.drained) {
      if (machine.silent) {
        silent.push_back(name);
      }
    } else if (const auto viewers = viewers_left(edge, machine); shards.at(edge) == 0 && viewers == 0U) {
      drained.push_back(name);
    } else {
      draining.push_back(
          {{"name", name}, {"shards", shards.at(edge)}, {"viewers", viewers ? json(*viewers) : json()}});
    }
  }
  const auto& sites = view_.map().sites();
  const cluster::site_entry& site = sites[static_cast<int>(id)];
  json described{{"name", site.name()}, {"x", site.x()}, {"y", site.y()}};
  described.update(summary.to_json());
  described["silent"] = std::move(silent);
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
  const status_report* report = recent_report(id);
  if (id != view_.self() && report == nullptr) {
    described["state"] = listened_long_enough() ? "down" : "unknown";
    return described;
  }
  const std::string problem = id == view_.self() ? facts_.problem() : report->problem();
  described["state"] = problem.empty() ? "ok" : "unhealthy";
  if (!problem.empty()) {
    described["problem"] = problem;
  }
  return described;
}

/// An origin that has no cluster time says so in the snapshot, and decides nothing by this.
millis origin_status::shown_time_ms() const {
  return time_.now_ms().value_or(clock_.wall_ms());
}

json origin_status::snapshot() const {
  machine_summary machines;
  json sites = json::array();
  const std::vector<int> shards = cluster::shards_by_node(view_.map());
  for (site_id id = 0; id < static_cast<site_id>(view_.map().sites_size()); ++id) {
    if (!view_.machines_of(id).empty()) {
      sites.push_back(describe_site(id, shards, machines));
    }
  }
  json origins = json::array();
  for (const node_id id : view_.origins()) {
    origins.push_back(describe_origin(id));
  }
  json matches = json::array();
  json lost = json::array();
  for (const match_figures& match : facts_.matches()) {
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
  if (machines.state() != "down" && (short_shards > 0 || any_in_state(origins, {"down", "unhealthy"}) ||
                                     any_in_state(matches, {"stalled", "lagging"}))) {
    network["state"] = "degraded";
  }
  return {{"time", shown_time_ms()},       {"seen_by", view_.node(view_.self()).name()},
          {"epoch", view_.map().epoch()},  {"network", std::move(network)},
          {"sites", std::move(sites)},     {"origins", std::move(origins)},
          {"matches", std::move(matches)}, {"lost", std::move(lost)}};
}

}  // namespace touchline::admin
