#include <cmath>

#include "admin/status.h"
#include "admin/status.pb.h"
#include "admin/status_waits.h"
#include "util/json.h"

namespace touchline::admin {
namespace {

using util::json;

constexpr millis silent_after_ms = 3000;
constexpr millis announce_period_ms = 1000;

struct heard_report {
  millis at_ms = 0;
  status_report report;
};

double rounded(double value, double steps) {
  return std::round(value * steps) / steps;
}

/// The sum over the machines of a site, or of the network.
struct tally {
  /// `report` is null for a silent machine.
  void add(const cluster::node_entry& node, const status_report* report) {
    ++machines;
    draining += node.state() == cluster::draining ? 1 : 0;
    if (report == nullptr) {
      return;
    }
    ++up;
    current += report->current() ? 1 : 0;
    viewers += report->viewers();
    capacity += node.state() == cluster::draining ? 0 : report->capacity();
    feed_lag_ms = std::max<millis>(feed_lag_ms, report->feed_lag_ms());
    const double window_s = std::max(report->window_ms(), 1U) / 1000.0;
    segments_per_s += static_cast<double>(report->segments()) / window_s;
    plain_per_s += static_cast<double>(report->plain()) / window_s;
    joins_per_s += static_cast<double>(report->joins()) / window_s;
    refused_per_s += static_cast<double>(report->refused()) / window_s;
    for (int i = 0; i < report->waits_size() && i < std::ssize(waits.buckets); ++i) {
      waits.buckets[i] += report->waits(i);
    }
    for (const auto& [from, count] : report->guests()) {
      guests[from] += count;
    }
  }

  [[nodiscard]] const char* condition() const {
    if (up == 0) {
      return "down";
    }
    if (draining == machines) {
      return "draining";
    }
    if (current < machines) {
      return "degraded";
    }
    return viewers >= capacity || plain_per_s > 0 || refused_per_s > 0 ? "full" : "ok";
  }

  [[nodiscard]] json to_json() const {
    const auto wait_ms = [this](double share) {
      const auto found = waits.percentile_ms(share);
      return found ? json(*found) : json();
    };
    return {{"state", condition()},
            {"machines", machines},
            {"machines_up", up},
            {"viewers", viewers},
            {"capacity", capacity},
            {"wait_p50_ms", wait_ms(0.5)},
            {"wait_p99_ms", wait_ms(0.99)},
            {"segments_per_s", rounded(segments_per_s, 10)},
            {"plain_share", segments_per_s > 0 ? rounded(plain_per_s / segments_per_s, 1e5) : 0},
            {"joins_per_s", rounded(joins_per_s, 10)},
            {"refused_per_s", rounded(refused_per_s, 10)},
            {"feed_lag_ms", up == 0 ? json() : json(feed_lag_ms)}};
  }

  std::uint32_t machines = 0;
  std::uint32_t up = 0;
  std::uint32_t current = 0;
  std::uint32_t draining = 0;
  std::uint64_t viewers = 0;
  std::uint64_t capacity = 0;
  millis feed_lag_ms = 0;
  double segments_per_s = 0;
  double plain_per_s = 0;
  double joins_per_s = 0;
  double refused_per_s = 0;
  wait_counts waits;
  std::map<site_id, std::uint64_t> guests;
};

}  // namespace

struct origin_status::state {
  void hear(node_id from, std::string_view bytes) {
    status_report report;
    if (view.knows(from) && report.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      wanted = wanted || report.picture_wanted();
      reports[from] = {clock.now_ms(), std::move(report)};
    }
  }

  [[nodiscard]] const status_report* recent_report(node_id machine) const {
    const auto found = reports.find(machine);
    return found != reports.end() && clock.now_ms() - found->second.at_ms < silent_after_ms
               ? &found->second.report
               : nullptr;
  }

  /// Also adds the site's machines to `network`.
  json describe_site(site_id id, tally& network) const {
    tally sum;
    json silent = json::array();
    for (const node_id machine : view.machines_of(id)) {
      const status_report* report = recent_report(machine);
      sum.add(view.node(machine), report);
      network.add(view.node(machine), report);
      if (report == nullptr) {
        silent.push_back(view.node(machine).name());
      }
    }
    const auto& sites = view.map().sites();
    const cluster::site_entry& site = sites[static_cast<int>(id)];
    json described{{"name", site.name()}, {"x", site.x()}, {"y", site.y()}};
    described.update(sum.to_json());
    described["silent"] = std::move(silent);
    described["guests"] = json::object();
    for (const auto& [from, count] : sum.guests) {
      if (count > 0 && from != id && from < static_cast<site_id>(sites.size())) {
        described["guests"][sites[static_cast<int>(from)].name()] = count;
      }
    }
    return described;
  }

  util::scheduler& clock;
  const cluster::map_view& view;
  std::function<std::vector<match_figures>()> matches;
  util::timer announcing{clock};
  std::map<node_id, heard_report> reports;
  bool wanted = false;
};

origin_status::origin_status(util::scheduler& clock, const cluster::map_view& view,
                             cluster::broadcaster& board, std::function<std::vector<match_figures>()> matches)
    : state_(new state{clock, view, std::move(matches)}) {
  board.on_report(cluster::topic::status,
                  [this](node_id from, std::string_view bytes) { state_->hear(from, bytes); });
  state_->announcing.every(announce_period_ms, [this, &board] {
    if (std::exchange(state_->wanted, false)) {
      board.announce(cluster::topic::status, picture());
    }
  });
}

origin_status::~origin_status() = default;

void origin_status::serve(http::response_handle asker) const {
  asker.json(200, picture());
}

std::string origin_status::picture() const {
  const cluster::map_view& view = state_->view;
  tally network;
  json sites = json::array();
  for (site_id id = 0; id < static_cast<site_id>(view.map().sites_size()); ++id) {
    if (!view.machines_of(id).empty()) {
      sites.push_back(state_->describe_site(id, network));
    }
  }
  json origins = json::array();
  for (const node_id id : view.origins()) {
    origins.push_back({{"name", view.node(id).name()}, {"url", view.node(id).public_url()}});
  }
  json matches = json::array();
  for (const match_figures& match : state_->matches()) {
    matches.push_back({{"name", match.name}, {"segments", match.segments}, {"ended", match.ended}});
  }
  return util::dump({{"time", state_->clock.wall_ms()},
                     {"seen_by", view.node(view.self()).name()},
                     {"epoch", view.map().epoch()},
                     {"network", network.to_json()},
                     {"sites", std::move(sites)},
                     {"origins", std::move(origins)},
                     {"matches", std::move(matches)}});
}

}  // namespace touchline::admin
