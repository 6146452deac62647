// Origins and sites that start from nothing but their settings, and the faults that they can suffer.
#pragma once

#include "end_to_end/simulated_nodes.h"
#include "end_to_end/simulated_web.h"
#include "support/seeded_randomness.h"

namespace touchline::testing {

struct cluster_shape {
  node_id origins = 3;  // dealt out to three regions. etcd's leader is in the first
  millis origin_rtt_ms = 0;
  site_id sites = 5;  // each beside one of those regions
  node_id machines = 1;
  node_id loops = 1;  // of viewers, at each edge
};

enum class fault : std::uint8_t {
  kill,
  wipe,
  freeze,
  cut_from_origins,
  cut_from_edges,
  cut_from_nodes,
  isolate,          // from clients too
  freeze_one_loop,  // which may be the control loop
};

class whole_cluster {
 public:
  static constexpr node_id regions = 3;
  static constexpr std::string_view member_secret = "the secret that signs members' tokens";
  /// Both the publisher's token and the operator's.
  static constexpr std::string_view authorization = "Authorization: Bearer token\r\n";

  static std::string token_of(const std::string& member);

  whole_cluster(std::uint64_t seed, cluster_shape wanted);
  whole_cluster(const whole_cluster&) = delete;
  whole_cluster& operator=(const whole_cluster&) = delete;
  ~whole_cluster();

  /// The clock of publishers and viewers, which is right.
  util::scheduler& clients() { return world[size()]; }
  [[nodiscard]] node_id size() const { return shape.origins + (shape.sites * shape.machines); }
  node_id any_edge() { return static_cast<node_id>(world.between(shape.origins, size() - 1)); }
  [[nodiscard]] std::vector<node_id> origins_in(node_id region) const;
  [[nodiscard]] std::vector<node_id> edges_in(site_id site) const;
  [[nodiscard]] const fake_etcd_data& stored() const { return stored_; }
  cluster::map_view& view_of(node_id node) { return *machines_.at(node).view; }

  void inflict(fault kind, const std::vector<node_id>& nodes);
  /// Ends every fault.
  void mend();
  [[nodiscard]] bool healthy() const;

  const cluster_shape shape;
  seeded_randomness randomness;
  fake_world world;
  simulated_web web{world, size()};

 private:
  struct machine {
    cluster::node_settings settings;
    disk_media disk{.backups_kept = 0};
    std::unique_ptr<cluster::map_view> view;
    std::unique_ptr<cluster::cluster_clock> time;
    std::unique_ptr<fake_etcd> etcd;
    std::unique_ptr<simulated_node> process;
  };

  [[nodiscard]] site_id site_of(node_id edge) const { return (edge - shape.origins) / shape.machines; }
  [[nodiscard]] node_id region_of(node_id node) const;
  [[nodiscard]] millis distance_ms(node_id from, node_id to) const;
  [[nodiscard]] cluster::cluster_map roster() const;
  /// The places in the world of those that read its clients' requests.
  [[nodiscard]] std::vector<node_id> viewer_loops_of(node_id id) const;
  /// Those, and its own.
  [[nodiscard]] std::vector<node_id> threads_of(node_id id) const;
  void start(node_id id);
  void thaw(node_id id);
  void kill(node_id id);
  void hold_election();
  void connect_etcd();

  std::filesystem::path folder_;
  io::loop unused_loop_;
  fake_etcd_data stored_;
  bool electing_ = false;
  std::deque<machine> machines_;
};

}  // namespace touchline::testing
