#include "admin/origin_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/shared_sessions.h"
#include "admin/status.h"
#include "sessions/model/shard_layout.h"

namespace touchline::admin {
namespace {

using util::json;

/// So that a relayed report is here before the last direct one is too old.
constexpr millis relay_after_ms = status_period_ms * 3 / 2;
/// Three relayed reports, whatever their jitter. With the wait for the first, a link that is only being made
/// again is no cut.
constexpr millis cut_after_ms = status_period_ms * 3 / 2;
constexpr const char* last_step_problem =
    "It lacks the last step of a rotation. Copy its host's keys folder to it again.";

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

std::vector<match_figures> origin_status::matches_with_audiences() const {
  std::map<match_id, audience_summary> audiences;
  for (node_id id = 0; view_.knows(id); ++id) {
    if (const status_report* report = recent_report(id)) {
      for (const auto& [match, at_edge] : report->matches()) {
        audiences[match].add(at_edge, report->window_ms());
      }
    }
  }
  std::vector<match_figures> matches = facts_.matches();
  for (match_figures& each : matches) {
    each.audience = audiences[each.id];
  }
  return matches;
}

void origin_status::tick() {
  if (const std::uint32_t newest = newest_keys_generation();
      std::exchange(keys_generation_seen_, newest) != newest) {
    keys_changed_ms_ = clock_.running_ms();
  }
  renew_keys_by_edges();
  viewers_.remember(recent_reports(), clock_.running_ms());
  status_report own = keys_report();
  if (const std::optional<millis> now_ms = time_.now_ms()) {
    own.set_sent_ms(*now_ms);
  }
  sites_.announce(cluster::topic::keys, own.SerializeAsString());
  own.set_unready(!facts_.problem().empty());
  own.set_problem(own_problem());
  for (std::string& problem : facts_.video_problems()) {
    own.add_video_problems(std::move(problem));
  }
  own.set_keys_generation(facts_.keys.generation);
  own.set_has_wrapping_keys(!facts_.keys.wrapping_keys.empty());
  add_relaying(own);
  facts_.report_to_origins(own.SerializeAsString());
  edges_cut_.Set(own.cut_from_size());
  origins_.Set(static_cast<double>(view_.origins().size()));
  healthy_.Set(facts_.problem().empty() ? 1 : 0);
  short_shards_.Set(static_cast<double>(sessions::short_shards(view_.map())));
  etcd_down_.Set(static_cast<double>(std::ranges::count_if(
      describe_etcd(), [](const json& member) { return member.at("state") == "down"; })));

  std::array<int, match_state_names.size()> counts{};
  const std::vector<match_figures> matches = matches_with_audiences();
  for (const match_figures& match : matches) {
    ++counts.at(static_cast<std::size_t>(match.state(shown_time_ms())));
    known_since_ms_.try_emplace(match.id, clock_.running_ms());
  }
  const std::vector<std::string> stale = stale_totals(matches);
  stale_totals_.Set(static_cast<double>(stale.size()));
  for (const match_figures& match : matches) {
    match_gauges_.set(match, shown_time_ms(), std::ranges::count(stale, match.name) > 0,
                      std::ranges::count(view_.map().losses(), match.id, &cluster::loss::match) > 0);
  }
  match_gauges_.remove_others();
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
    if (isolated() && !facts_.foreign_peers().empty()) {
      reply.problem(503, fmt::format("This origin hears no other node: {}.",
                                     protocol_problem(view_, facts_.foreign_peers())));
    } else if (isolated()) {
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

bool origin_status::hears_most_origins() const {
  const auto heard = std::ranges::count_if(
      view_.voters(), [this](node_id id) { return id == view_.self() || recent_report(id) != nullptr; });
  return 2 * heard > std::ssize(view_.voters());
}

wrapping_reports origin_status::reported_wrapping_keys() const {
  return [this](node_id node) -> wrapping_report {
    if (node == view_.self()) {
      return {!facts_.keys.wrapping_keys.empty()};
    }
    const auto found = reports_.find(node);
    return found != reports_.end() ? wrapping_report{found->second.report.has_wrapping_keys(),
                                                     clock_.running_ms() - found->second.at_ms}
                                   : wrapping_report{std::nullopt, clock_.running_ms() - started_ms_};
  };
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

packages::goal_audiences origin_status::audiences_of(match_id match) const {
  packages::goal_audiences sums;
  for (node_id id = 0; view_.knows(id); ++id) {
    const status_report* report = recent_report(id);
    for (const goal_audience& each :
         (report != nullptr ? *report : status_report::default_instance()).census().goals()) {
      if (each.match() == match) {
        sums[{each.package(), each.sponsor()}] += each.viewers();
      }
    }
  }
  return sums;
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

}  // namespace touchline::admin
