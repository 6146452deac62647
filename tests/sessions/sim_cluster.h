// The real edge and origin ledgers on a simulated clock, network and disks.
// What lies outside the session store is modelled: gossip is late and lossy, etcd is one variable, cluster
// time is right whatever the wall clocks say, and maps reach nodes late, or stale after a restart.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "cluster/peer_health.h"
#include "sessions/fake_disk.h"
#include "sessions/loop_sessions.h"
#include "sessions/origin_sessions.h"
#include "support/fake_mailbox.h"

namespace touchline::testing {

/// What a right wall clock adds to the simulation's time.
constexpr millis true_wall_offset_ms = 1'800'000'000'000;

struct sim_options {
  std::uint32_t sites = 6;
  std::uint32_t machines = 1;
  /// One shard a machine, which keeps a run short, and not the planner's several.
  bool few_shards = true;
  /// Edges send keepalives, on which their rounds ride.
  bool keepalives = false;
  /// Even a small network reaches through gateways the edges that share no shard.
  bool gateways = false;
  /// A single one shares the control loop's mailbox. Posts between several take up to 2 ms.
  std::uint32_t loops = 1;
  /// Each viewer loop can be frozen alone, but is not frozen or killed with its machine.
  bool loops_apart = false;
  millis dead_after_ms = 20'000;
  millis max_map_delay_ms = 400;
  sessions::storage_limits limits;
};

class sim_cluster {
 public:
  class machine final : public cluster::gossip, public cluster::broadcaster {
   public:
    machine(sim_cluster& owner, node_id id) : owner_(owner), id_(id) {}

    void tell_site(cluster::topic, std::string) override {}
    void on_site_message(cluster::topic, cluster::gossip_handler) override {}
    void tell_origins(cluster::topic, std::string bytes) override { owner_.spread(id_, true, bytes); }
    void on_broadcast(cluster::topic, cluster::gossip_handler handler) override { hear = std::move(handler); }
    [[nodiscard]] bool alive(node_id) const override { return true; }
    void on_report(cluster::topic, cluster::gossip_handler handler) override { hear = std::move(handler); }
    void announce(cluster::topic, std::string bytes) override { owner_.spread(id_, false, bytes); }

    [[nodiscard]] sessions::accounts& accounts() const {
      return edge ? control->impressions() : origin->impressions();
    }
    [[nodiscard]] sessions::loop_sessions& owner_of(const session_id& session) const {
      return *loops[loop_of(session, static_cast<std::uint32_t>(loops.size()))];
    }

    disk_media media;
    std::unique_ptr<cluster::map_view> view;
    std::unique_ptr<cluster::cluster_clock> time;
    std::deque<fake_mailbox> inboxes;  // the control loop's, then those of viewer loops that have their own
    std::unique_ptr<sessions::edge_sessions> control;
    std::vector<std::unique_ptr<sessions::loop_sessions>> loops;
    sessions::loop_sessions* edge = nullptr;  // the first of those
    std::unique_ptr<sessions::origin_sessions> origin;
    std::unique_ptr<cluster::peer_health> health;
    cluster::gossip_handler hear;
    std::uint64_t life = 0;
    millis heard_ms = 0;
    cluster::node_state wanted_state = cluster::active;  // by the operator

   private:
    sim_cluster& owner_;
    node_id id_;
  };

  sim_cluster(std::uint64_t seed, sim_options options);

  machine& operator[](node_id id) { return machines_[id]; }
  [[nodiscard]] const std::vector<node_id>& edges() const { return edges_; }
  [[nodiscard]] const std::vector<node_id>& origins() const { return origins_; }
  [[nodiscard]] std::vector<node_id> site(site_id wanted) const;
  [[nodiscard]] const cluster::cluster_map& map() const { return maps_.back(); }
  [[nodiscard]] bool running(node_id id) { return !world[id].killed() && !world[id].paused(); }
  /// Every running edge has the newest map and is ready, and no shard is short or changing hands.
  [[nodiscard]] bool settled();
  [[nodiscard]] bool whole() const;

  fake_world::node& thread_of(node_id id, std::uint32_t loop);

  void kill(node_id id);
  /// With `stale_map`, from any map that has ever been published.
  void start(node_id id, bool stale_map = false);
  node_id add_machine(site_id site);
  /// The power fails, and etcd and every node come back with the map of that epoch. The ledgers lose nothing.
  void lose_maps_after(std::uint64_t epoch);

  fake_world world;
  bool counts_deliveries = false;         // for every match
  millis segment_ms = segment_period_ms;  // for every match
  bool receipts_closed = false;           // for every match, as all edges see it
  bool origins_have_matches = true;       // as soon as they start
  std::optional<node_id> without_maps;    // an origin that has lost etcd, or an edge without a feed

 private:
  void spread(node_id from, bool upward, const std::string& bytes);
  void start_loops(node_id id);
  void govern();
  void ship_maps();
  void ship_time();
  [[nodiscard]] bool linked(node_id a, node_id b);

  sim_options options_;
  std::deque<cluster::cluster_map> maps_;
  std::deque<machine> machines_;
  std::vector<node_id> edges_;
  std::vector<node_id> origins_;
};

}  // namespace touchline::testing
