// An origin's snapshot of the network, merged from the reports that edges and the other origins send each
// second. It calls a node down only if it has been listening, and no origin has heard of that node. The
// origins pass each other the reports that one of them lacks.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/key_readiness.h"
#include "admin/machine_summary.h"
#include "admin/match_gauges.h"
#include "admin/match_status.h"
#include "admin/required_keys.h"
#include "admin/status.h"
#include "admin/viewer_count.h"
#include "cluster/cluster_clock.h"
#include "cluster/gossip.h"
#include "cluster/map_view.h"
#include "http/http_server.h"
#include "model/etcd_member.h"
#include "packages/delivery_so_far.h"
#include "rpc/transport.h"
#include "util/metrics.h"

namespace touchline::admin {

struct origin_facts {
  cluster::keys& keys;
  /// As at /healthz.
  std::function<std::string()> problem;
  std::function<bool()> disk_failing;
  const std::vector<etcd_member>& etcd_members;
  /// etcd has just confirmed what this origin knows.
  std::function<bool()> current;
  std::function<std::vector<match_figures>()> matches;
  /// When any origin last heard of this edge, by the monotonic clock.
  std::function<std::optional<millis>(node_id edge)> last_heard_ms;
  /// Sends a status report to the other origins.
  std::function<void(std::string bytes)> report_to_origins;
  /// As measured, to the farthest other origin.
  std::function<millis()> round_trip_ms = [] { return 0; };
  /// With stored video. They leave the origin's state alone, since the mend may be to restart or replace it.
  std::function<std::vector<std::string>()> video_problems = [] { return std::vector<std::string>(); };
  std::function<rpc::peer_protocols()> foreign_peers = [] { return rpc::peer_protocols(); };
};

class origin_status {
 public:
  origin_status(util::scheduler& clock, const cluster::cluster_clock& time, const cluster::map_view& view,
                cluster::broadcaster& sites, origin_facts facts);

  /// GET /v1/status, after the token has been checked. An origin that has just started holds the request
  /// until the reports are in, and one that hears no other node, or is behind another origin, answers 503.
  void serve(http::response_handle reply);
  /// What serve() sends.
  [[nodiscard]] util::json snapshot() const;
  /// GET /v1/status/machines: a row for each edge. It is too long for the snapshot, which every site gets.
  [[nodiscard]] util::json machines() const;
  /// It has every node's report, or has waited long enough for them.
  [[nodiscard]] bool ready() const;
  /// As in key_readiness.h.
  [[nodiscard]] refusal check_wrapping_keys() const {
    return admin::check_wrapping_keys(view_.map(), reported_wrapping_keys());
  }
  bool record_wrapping_keys(cluster::cluster_map& next) const {
    return admin::record_wrapping_keys(next, reported_wrapping_keys());
  }
  /// With this one, over half of the origins have lately been heard on the mesh.
  [[nodiscard]] bool hears_most_origins() const;
  [[nodiscard]] bool missed_a_rotation() const { return required_.missed(); }
  [[nodiscard]] const required_keys& required() const { return required_; }
  /// What this origin's keys require of other nodes.
  [[nodiscard]] status_report keys_report() const { return required_.own_report(); }
  /// Takes an origin's, as etcd has it.
  void hear_stored_keys(node_id origin, const status_report& said) {
    required_.hear(origin, said, required_keys::source::store);
    required_.renew(said, time_.now_ms());
  }
  /// At the edges that have reported lately.
  [[nodiscard]] packages::goal_audiences audiences_of(match_id match) const;

 private:
  static constexpr millis silent_after_ms = 3 * status_period_ms;
  /// Other nodes take up to two seconds to connect to an origin that has restarted.
  static constexpr millis warm_up_ms = silent_after_ms + 1000;
  /// Totals are promised within 30 s.
  static constexpr millis stale_totals_ms = 20'000;

  struct received_report {
    millis at_ms = 0;  // by the running clock, so that an origin which was frozen blames nobody
    status_report report;
    std::optional<millis> relayed_since_ms;  // if it came through another origin
  };

  /// What describing one site needs to know of the whole network.
  struct network_facts {
    std::vector<int> shards;             // by node
    std::vector<std::uint32_t> viewers;  // by node
    bool delivering = false;             // some edge may have deliveries to store
  };

  void on_report(node_id from, std::string_view bytes);
  void take_relayed(const relayed_report& relayed);
  void add_relaying(status_report& own) const;
  [[nodiscard]] std::vector<node_id> cut_from() const;
  void list_cuts(util::json& problems) const;
  void list_video_problems(util::json& problems) const;
  void renew_keys_by_edges();
  void tick();
  [[nodiscard]] std::vector<match_figures> matches_with_audiences() const;
  void answer_held();
  [[nodiscard]] bool isolated() const;
  /// It cannot read etcd, but some origin can, so its map and matches may be old.
  [[nodiscard]] bool behind() const;
  [[nodiscard]] bool listened_long_enough() const;
  [[nodiscard]] const status_report* recent_report(node_id node) const;
  /// By node.
  [[nodiscard]] std::vector<const status_report*> recent_reports() const;
  [[nodiscard]] wrapping_reports reported_wrapping_keys() const;
  [[nodiscard]] std::vector<shared_session> shared_sessions() const;
  [[nodiscard]] machine_status status_of(node_id edge) const;
  [[nodiscard]] util::json describe_site(site_id id, const network_facts& known,
                                         machine_summary& network) const;
  [[nodiscard]] network_facts survey(const std::vector<match_figures>& matches) const;
  [[nodiscard]] bool last_reported_drained(node_id edge) const;
  [[nodiscard]] std::optional<std::uint32_t> viewers_left(node_id edge, const machine_status& machine) const;
  [[nodiscard]] util::json slow_machines_of(site_id id) const;
  [[nodiscard]] util::json describe_origin(node_id id) const;
  [[nodiscard]] util::json describe_etcd() const;
  /// The URLs of the first few nodes in service that are silent, last said that their /healthz fails, or have
  /// yet to report keys that have only just come.
  [[nodiscard]] std::vector<std::string> unready_nodes() const;
  [[nodiscard]] std::uint32_t newest_keys_generation() const;
  [[nodiscard]] std::string own_problem() const;
  [[nodiscard]] std::string problem_in(const status_report& report) const;
  [[nodiscard]] std::vector<std::string> stale_totals(const std::vector<match_figures>& matches) const;
  [[nodiscard]] millis shown_time_ms() const;

  util::scheduler& clock_;
  const cluster::cluster_clock& time_;
  const cluster::map_view& view_;
  cluster::broadcaster& sites_;
  origin_facts facts_;
  millis started_ms_ = clock_.running_ms();
  std::map<node_id, received_report> reports_;
  viewer_counter viewers_;
  required_keys required_{clock_, facts_.keys};
  std::uint32_t keys_generation_seen_ = facts_.keys.generation;
  millis keys_changed_ms_ = started_ms_;
  std::map<match_id, millis> known_since_ms_;  // by the running clock
  std::vector<http::response_handle> held_;
  bool snapshot_wanted_ = false;
  std::array<prometheus::Gauge*, match_state_names.size()> matches_by_state_{};
  prometheus::Gauge& origins_ =
      util::gauge("touchline_origins", "Origins that the cluster has, working or not.");
  prometheus::Gauge& healthy_ = util::gauge("touchline_origin_healthy", "1 while /healthz answers 200.");
  prometheus::Gauge& etcd_down_ =
      util::gauge("touchline_etcd_members_down", "Members of etcd that do not answer this origin.");
  prometheus::Gauge& edges_cut_ = util::gauge("touchline_edges_heard_indirectly",
                                              "Edges that this origin hears only through the others.");
  prometheus::Gauge& short_shards_ =
      util::gauge("touchline_short_shards", "Shards that are short of replicas.");
  match_gauges match_gauges_;
  prometheus::Gauge& stale_totals_ =
      util::gauge("touchline_matches_with_stale_totals", "Matches whose totals are over 20 s old.");
  util::timer ticks_{clock_};
};

}  // namespace touchline::admin
