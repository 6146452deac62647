#include "admin/origin_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/shared_sessions.h"
#include "admin/status.h"
#include "admin/viewer_count.h"
#include "cluster/map_json.h"
#include "sessions/model/shard_layout.h"

namespace touchline::admin {
namespace {

using util::json;

constexpr millis silent_after_ms = 3 * status_period_ms;
/// Other nodes take up to a second to connect to an origin that has restarted.
constexpr millis warm_up_ms = silent_after_ms + 1000;
/// So that a relayed report is here before the last direct one is too old.
constexpr millis relay_after_ms = status_period_ms * 3 / 2;
/// Three relayed reports, whatever their jitter. With the wait for the first, a link that is only being made
/// again is no cut.
constexpr millis cut_after_ms = status_period_ms * 3 / 2;
/// Totals are promised within 30 s.
constexpr millis stale_totals_ms = 20'000;
constexpr std::size_t max_unready_listed = 32;
constexpr const char* last_step_problem =
    "It lacks the last step of a rotation. Copy its host's keys folder to it again.";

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
               return network.viewers() + site.at("capacity").get<std::uint64_t>() <= network.capacity();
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
    if (view_.node(from).role() == cluster::origin) {
      required_.hear(from, report);
      required_.renew(report, time_.now_ms());
      std::ranges::for_each(report.relayed(), std::bind_front(&origin_status::take_relayed, this));
      report.clear_relayed();
    }
    reports_[from] = {clock_.running_ms(), std::move(report)};
    answer_held();
  }
}

void origin_status::take_relayed(const relayed_report& relayed) {
  const millis at_ms = clock_.running_ms() - relayed.age_ms();
  if (!view_.knows(relayed.edge())) {
    return;
  }
  const auto [held, is_new] = reports_.try_emplace(relayed.edge());
  // The same report can come both ways, and the direct one then stands.
  const millis margin_ms = held->second.relayed_since_ms ? 0 : status_period_ms;
  if (is_new || at_ms > held->second.at_ms + margin_ms) {
    const bool continues = !is_new && recent_report(relayed.edge()) != nullptr;
    held->second = {at_ms, relayed.report(),
                    continues ? held->second.relayed_since_ms.value_or(at_ms) : at_ms};
  }
}

void origin_status::add_relaying(status_report& own) const {
  std::set<node_id> wanted;
  for (const node_id origin : view_.origins()) {
    if (const status_report* report = recent_report(origin)) {
      wanted.insert(report->unheard().begin(), report->unheard().end());
    }
  }
  for (node_id id = 0; view_.knows(id); ++id) {
    if (view_.node(id).role() != cluster::edge || view_.node(id).state() == cluster::removed) {
      continue;
    }
    const auto held = reports_.find(id);
    const bool direct = held != reports_.end() && !held->second.relayed_since_ms;
    const millis age_ms = direct ? clock_.running_ms() - held->second.at_ms : silent_after_ms;
    if (age_ms >= relay_after_ms) {
      own.add_unheard(id);
    }
    if (age_ms < silent_after_ms && wanted.contains(id)) {
      relayed_report& relayed = *own.add_relayed();
      relayed.set_edge(id);
      relayed.set_age_ms(static_cast<std::uint32_t>(age_ms));
      *relayed.mutable_report() = held->second.report;
    }
  }
  const std::vector<node_id> cut = cut_from();
  own.mutable_cut_from()->Add(cut.begin(), cut.end());
}

std::vector<node_id> origin_status::cut_from() const {
  std::vector<node_id> edges;
  for (const auto& [id, held] : reports_) {
    if (held.relayed_since_ms && held.at_ms - *held.relayed_since_ms >= cut_after_ms &&
        recent_report(id) != nullptr) {
      edges.push_back(id);
    }
  }
  return edges;
}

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

/// For an origin that is left alone. An edge can only withhold its word, so none can lock the operator out.
/// Silent edges have no say, since the status is needed most when most are down.
void origin_status::renew_keys_by_edges() {
  std::size_t edges = 0;
  std::vector<const status_report*> agreeing;
  for (node_id id = 0; view_.knows(id); ++id) {
    const status_report* report = recent_report(id);
    if (view_.node(id).role() != cluster::edge || view_.node(id).state() != cluster::active ||
        report == nullptr) {
      continue;
    }
    ++edges;
    if (report->keys_generation() <= facts_.keys.generation) {
      agreeing.push_back(report);
    }
  }
  if (2 * agreeing.size() > edges) {
    required_.renew(*std::ranges::min(agreeing, {}, &status_report::sent_ms), time_.now_ms());
  }
}

void origin_status::tick() {
  if (const std::uint32_t newest = newest_keys_generation();
      std::exchange(keys_generation_seen_, newest) != newest) {
    keys_changed_ms_ = clock_.running_ms();
  }
  renew_keys_by_edges();
  status_report own = keys_report();
  if (const std::optional<millis> now_ms = time_.now_ms()) {
    own.set_sent_ms(*now_ms);
  }
  if (const auto common = common_features()) {
    own.set_common_features(*common);
  }
  sites_.announce(cluster::topic::keys, own.SerializeAsString());
  own.set_unready(!facts_.problem().empty());
  own.set_problem(own_problem());
  own.set_keys_generation(facts_.keys.generation);
  own.set_features(features_of(view_.self()));
  for (node_id id = 0; view_.knows(id); ++id) {
    own.add_features_by_node(features_of(id));
  }
  add_relaying(own);
  facts_.report_to_origins(own.SerializeAsString());
  edges_cut_.Set(own.cut_from_size());
  healthy_.Set(facts_.problem().empty() ? 1 : 0);
  short_shards_.Set(static_cast<double>(sessions::short_shards(view_.map())));
  etcd_down_.Set(static_cast<double>(std::ranges::count_if(
      describe_etcd(), [](const json& member) { return member.at("state") == "down"; })));

  std::array<int, match_state_names.size()> counts{};
  const std::vector<match_figures> matches = facts_.matches();
  for (const match_figures& match : matches) {
    ++counts.at(static_cast<std::size_t>(match.state(shown_time_ms())));
    known_since_ms_.try_emplace(match.id, clock_.running_ms());
  }
  stale_totals_.Set(static_cast<double>(stale_totals(matches).size()));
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

cluster::feature_set origin_status::features_of(node_id node) const {
  if (node == view_.self()) {
    return cluster::own_features(facts_.keys);
  }
  if (const auto found = reports_.find(node); found != reports_.end()) {
    return found->second.report.features();
  }
  cluster::feature_set features = 0;
  for (const node_id origin : view_.origins()) {
    const status_report* report = recent_report(origin);
    if (report != nullptr && std::cmp_less(node, report->features_by_node_size())) {
      features |= report->features_by_node(static_cast<int>(node));
    }
  }
  return features;
}

std::vector<shared_session> origin_status::shared_sessions() const {
  std::vector<shared_session> all;
  for (node_id id = 0; view_.knows(id); ++id) {
    if (const status_report* report = recent_report(id)) {
      all.insert(all.end(), report->shared().begin(), report->shared().end());
    }
  }
  return most_shared(std::move(all));
}

std::optional<cluster::feature_set> origin_status::common_features() const {
  cluster::feature_set common = features_of(view_.self());
  for (node_id id = 0; view_.knows(id); ++id) {
    if (view_.node(id).state() == cluster::removed) {
      continue;
    }
    if (features_of(id) != 0 || reports_.contains(id)) {
      common &= features_of(id);
    } else if (!listened_long_enough()) {
      return std::nullopt;
    }
  }
  return common;
}

cluster::feature_refusal origin_status::check(cluster::feature wanted) const {
  std::vector<std::string_view> lacking;
  bool all_heard = true;
  for (node_id id = 0; view_.knows(id); ++id) {
    if (view_.node(id).state() != cluster::removed && (features_of(id) & cluster::bit_of(wanted)) == 0) {
      lacking.emplace_back(view_.node(id).name());
      all_heard = all_heard && (id == view_.self() || reports_.contains(id));
    }
  }
  if (lacking.empty()) {
    return {};
  }
  return {
      all_heard ? 409 : 503,
      fmt::format("This needs a release that {}{} not reported. Upgrade each node and copy its host's keys "
                  "folder to it again, or remove the node.",
                  lacking.front(),
                  lacking.size() == 1 ? " has" : fmt::format(" and {} more have", lacking.size() - 1))};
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

std::string origin_status::own_problem() const {
  if (std::string problem = facts_.problem(); !problem.empty()) {
    return problem;
  }
  if (facts_.disk_failing()) {
    return "Its disk is full or broken, so it stores no video.";
  }
  return facts_.keys.generation < newest_keys_generation() ? last_step_problem : "";
}

std::string origin_status::problem_in(const status_report& report) const {
  const bool lacks_step = report.has_keys_generation() && report.keys_generation() < newest_keys_generation();
  return report.problem().empty() && lacks_step ? last_step_problem : report.problem();
}

/// Of the origins, since this may be the one whose keys were not copied.
std::uint32_t origin_status::newest_keys_generation() const {
  std::uint32_t newest = facts_.keys.generation;
  for (const node_id origin : view_.origins()) {
    if (const status_report* report = recent_report(origin)) {
      newest = std::max(newest, report->keys_generation());
    }
  }
  return newest;
}

/// The names of those matches. One that has lost impressions has no totals, and is listed as such.
std::vector<std::string> origin_status::stale_totals(const std::vector<match_figures>& matches) const {
  std::vector<std::string> names;
  for (const match_figures& match : matches) {
    const auto known = known_since_ms_.find(match.id);
    const bool lost = std::ranges::count(view_.map().losses(), match.id, &cluster::loss::match) > 0;
    if (!match.totals_final && !lost && known != known_since_ms_.end() &&
        clock_.running_ms() - known->second > stale_totals_ms &&
        shown_time_ms() - match.totals_as_of_ms.value_or(0) > stale_totals_ms) {
      names.push_back(match.name);
    }
  }
  return names;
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

origin_status::network_facts origin_status::survey(const std::vector<match_figures>& matches) const {
  std::vector<const status_report*> reports;
  for (node_id id = 0; view_.knows(id); ++id) {
    reports.push_back(view_.node(id).state() == cluster::removed ? nullptr : recent_report(id));
  }
  return {cluster::shards_by_node(view_.map()), count_viewers(reports),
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

/// An origin that has no cluster time says so in the snapshot, and decides nothing by this.
millis origin_status::shown_time_ms() const {
  return time_.now_ms().value_or(clock_.wall_ms());
}

json origin_status::snapshot() const {
  machine_summary machines;
  json sites = json::array();
  const std::vector<match_figures> figures = facts_.matches();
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
  list_cuts(problems);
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
  return {{"time", shown_time_ms()},       {"seen_by", view_.node(view_.self()).name()},
          {"epoch", view_.map().epoch()},  {"network", std::move(network)},
          {"sites", std::move(sites)},     {"origins", std::move(origins)},
          {"matches", std::move(matches)}, {"lost", std::move(lost)},
          {"etcd", std::move(etcd)},       {"problems", std::move(problems)},
          {"unready", unready_nodes()},    {"shared_sessions", to_json(shared_sessions())}};
}

}  // namespace touchline::admin
