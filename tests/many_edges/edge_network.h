// Sites of edges and three origins, on hosts that are short of packets, with one live match.
//
// All that nodes say to each other is the real code: the mesh's links, the feed and its relays, gossip,
// health, the session store, placement, load control, the exchange of composites, and the origins' keeping of
// the map. Edges answer viewers through the real router. Disks, etcd, sealing and the drawing of overlays are
// stand-ins.
#pragma once

#include "cluster/map.pb.h"
#include "many_edges/peer_port.h"
#include "model/match.pb.h"
#include "sessions/session_store.h"

namespace touchline::testing {

struct network_shape {
  std::uint32_t sites = 0;
  std::uint32_t machines = 0;  // in each site
  std::uint32_t capacity = 0;  // of each edge
  double packets_per_s = 0;    // of each edge's host
  bool https = true;
  std::uint64_t seed = 1;
};

/// Edges have the first node ids, site by site, and the origins follow.
class edge_network {
 public:
  static constexpr node_id origin_count = 3;
  static constexpr const char* match_name = "final";

  /// Runs until every edge is ready and the match has begun.
  explicit edge_network(const network_shape& shape);
  ~edge_network();

  [[nodiscard]] const network_shape& shape() const;
  [[nodiscard]] node_id edge_count() const { return shape().sites * shape().machines; }
  [[nodiscard]] const cluster::cluster_map& map() const;
  [[nodiscard]] const model::catalogue& catalogue() const;
  fake_world& world();
  /// That of all viewers, which is never frozen.
  util::scheduler& viewers_clock();
  packet_host& host(node_id node);
  [[nodiscard]] const peer_port_counts& mesh_counts(node_id node) const;

  [[nodiscard]] static std::string url_of(node_id edge);
  [[nodiscard]] static std::string member_token(std::uint64_t person);
  /// A call from a viewer whose nearest site is that one.
  std::shared_ptr<tcp_socket> dial(site_id nearest, std::string_view url);

  /// The node's process stops for that long, while its kernel still answers.
  void freeze_process(node_id node, millis for_ms);
  /// Its kernel stops too, as when a hypervisor gives its cores to others.
  void freeze_host(node_id node, millis for_ms);

  [[nodiscard]] const std::vector<millis>& published_ms() const;
  /// The most recent that any origin has.
  [[nodiscard]] std::optional<sessions::totals> totals() const;
  struct edge_figures {
    std::uint32_t places = 0;
    std::uint32_t limit = 0;
    bool has_feed = false;
    bool panicking = false;
    double window_bytes = 0;  // of its send window
    double door_share = 1;    // of SYNs, that it lets in
  };
  [[nodiscard]] edge_figures figures(node_id edge) const;

 private:
  class parts;
  std::unique_ptr<parts> parts_;
};

}  // namespace touchline::testing
