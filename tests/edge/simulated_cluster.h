// Sites of simulated edges with the real session client and replicas, an origin that adds up their load and
// their totals, and one match. All that the edges send to viewers passes one queue, unless each has a link.
#pragma once

#include "edge/queued_transport.h"
#include "edge/routes/join_handler.h"
#include "edge/simulated_edge.h"
#include "feed/origin/feed_publisher.h"
#include "placement/load_aggregator.h"
#include "sessions/origin_sessions.h"
#include "sessions/test_map.h"
#include "support/agreed_feed.h"
#include "support/seeded_randomness.h"

namespace touchline::testing {

constexpr edge_costs https_costs{.read_us = 20, .write_us = 24, .connection_us = 300, .join_us = 150};

struct cluster_layout {
  std::uint32_t sites = 6;
  std::uint32_t machines = 1;
  std::size_t segment_bytes = 5000;
  double queue_ms = 100;
  bool nodes_in_queue = false;  // the edges' messages to other nodes pass it too
  std::uint64_t seed = 1;
  bool all_shards = false;  // else each edge has one, and so one first fallback
  bool video_by_cdn = false;
  bool real_feed = false;   // with the real gossip, router and playlists, which stock players need
  bool own_links = false;   // as `edge_costs` describes them
  std::uint32_t loops = 1;  // of viewers, at each edge. More than one need the real feed.
};

class simulated_cluster final : cluster::broadcaster {
 public:
  static constexpr match_id match = 1;

  explicit simulated_cluster(cluster_layout layout)
      : randomness(layout.seed),
        world(layout.seed),
        queue{.depth_ms = layout.queue_ms},
        loops_(layout.loops),
        origin_(layout.sites * layout.machines),
        view_(origin_, draw_map(layout)),
        time_(world[origin_]),
        shipper_(layout.real_feed ? std::make_unique<feed::feed_publisher>(world[origin_], world[origin_],
                                                                           view_, time_, agreed_)
                                  : nullptr),
        broadcaster_(shipper_ ? static_cast<cluster::broadcaster&>(*shipper_) : *this),
        loads_(world[origin_], view_, broadcaster_),
        totals_(sessions::make_origin_sessions({world[origin_], world[origin_], view_, time_, world.random()},
                                               broadcaster_)) {
    totals_->set_played({});
    world.network.distance_ms = [this](node_id from, node_id to) {
      return std::lround(cluster::round_trip_ms(view_.map(), view_.node(from).site(), view_.node(to).site()) /
                         2);
    };
    for (node_id id = 0; id < origin_; ++id) {
      add_edge(id, layout);
    }
    set_costs(https_costs);
    shipper_ ? create_match(layout.segment_bytes) : heartbeat();
    world.run_for(4000);
    publish();
  }

  /// The first node id that the cluster does not use.
  [[nodiscard]] node_id outsider() const { return origin_ + 1; }
  [[nodiscard]] millis published_ms(segment_number number) const { return published_ms_.at(number); }
  [[nodiscard]] segment_number published() const { return published_ms_.size(); }
  [[nodiscard]] std::optional<sessions::totals> totals() const {
    return totals_->impressions().totals_of(match);
  }

  void set_costs(edge_costs costs) {
    for (simulated_edge& each : edges) {
      each.costs = costs;
      each.compositor.cost_ms = costs.render_ms;
    }
  }
  /// Its machines stop without closing a connection.
  void silence(site_id site) {
    for (const node_id id : view_.machines_of(site)) {
      for (std::uint32_t index = 0; index < loops_; ++index) {
        loop_of(id, index).host.pause();
      }
    }
  }

  /// The encoder's segments pile up for that long, and then come together.
  void stall(millis for_ms) {
    stalled_ = true;
    world.at(world.now_ms() + for_ms, [this] {
      stalled_ = false;
      flush();
    });
  }

  // These three are for the real feed.
  void change_match(const std::function<void(model::match_info&)>& change);
  /// Edges can then fetch it by the hash that this gives.
  std::string store(const std::string& bytes) { return agreed_.store(bytes); }
  /// Of each later segment.
  void set_video(const std::string& bytes);

  [[nodiscard]] std::string token_of(std::uint64_t person) const;
  [[nodiscard]] member_id member_of(std::uint64_t person) const;
  [[nodiscard]] std::uint32_t loop_accepting(std::uint64_t connection) const;
  /// The one that reads a request for that target, on a connection that the loop `accepting` has.
  [[nodiscard]] std::uint32_t loop_for(std::string_view target, std::uint32_t accepting) const;
  simulated_loop& loop_of(node_id edge, std::uint32_t index) {
    return index == 0 ? edges[edge] : *further_loops_.at((edge * (loops_ - 1)) + index - 1);
  }
  /// With the fake feed, it does what edge::router does for a live player's requests.
  void route(node_id at, std::uint32_t loop, const http::request& request,
             const http::response_handle& reply) {
    simulated_edge& machine = edges[at];
    if (request.path.ends_with("/sessions")) {
      loop_of(at, loop).spend(machine.costs.join_us);
    }
    if (shipper_) {
      routers_[(at * loops_) + loop](request, reply);
      return;
    }
    if (request.verb == http::method::post) {
      joins_[at].join(machine.feed.match(match), {.id = std::stoul(std::string(request.bearer()))},
                      request.body, reply);
      return;
    }
    const std::string_view rest = request.path.substr(std::string_view("/v1/s/").size());
    const std::string resource(rest.substr(rest.find('/') + 1));
    const session_claims session = signer_.read_token(rest.substr(0, rest.find('/'))).value();
    if (resource == "standby") {
      machine.core.standbys().get(request, session.session, reply);
    } else {
      machine.core.segments().get({request, reply, session, machine.feed.match(match)}, std::stoul(resource));
    }
  }

  seeded_randomness randomness;
  fake_world world;
  bottleneck queue;
  model::seal in_each_seal;  // of the real feed

 private:
  void create_match(std::size_t segment_bytes);
  void add_router(simulated_edge& machine);
  void seal();
  void tell_shipper();

  static cluster::cluster_map draw_map(const cluster_layout& layout) {
    cluster::cluster_map map = test_map(layout.sites, layout.machines, layout.seed);
    for (int site = 0; site < map.sites_size(); ++site) {
      map.mutable_sites(site)->set_name("s" + std::to_string(site));
    }
    for (int id = 0; id < map.nodes_size(); ++id) {
      map.mutable_nodes(id)->set_public_url("https://" + std::to_string(id));
    }
    map.add_nodes()->set_role(cluster::origin);
    if (layout.all_shards) {
      map = with_all_shards(map);
    } else {
      plan_one_shard_each(map, layout.sites * layout.machines, layout.machines);
    }
    map.set_epoch(1);
    return map;
  }

  void add_edge(node_id id, const cluster_layout& layout) {
    const auto tell_origin = [this, id](cluster::topic about, const std::string& bytes) {
      world[origin_].after(world.between(50, 500), [=, this] { on_report_.at(about)(id, bytes); });
    };
    store_entries(disks_.emplace_back(disk_media{.backups_kept = 0}), view_.map(), id);
    simulated_edge& added = edges.emplace_back(
        world, id, view_.map(), edges, signer_, 4000,
        edge_surroundings{
            .queue = layout.own_links ? nullptr : &queue,
            .peers = layout.nodes_in_queue ? &transports_.emplace_back(world, id, queue) : nullptr,
            .disk = &disks_.back(),
            .tell_origins = tell_origin,
            .cdn = layout.video_by_cdn ? cluster::cdn_settings{.url = "http://cdn", .carries = "video"}
                                       : cluster::cdn_settings{},
            .real_feed = layout.real_feed,
            .loops = layout.loops});
    if (layout.real_feed) {
      add_router(added);
      return;
    }
    added.feed.base = share(std::string(layout.segment_bytes, 'x'));
    added.feed.match(match);
    joins_.emplace_back(added.core.context(), 3);
  }

  void heartbeat() {
    time_.set(world[origin_].wall_ms());
    for (simulated_edge& each : edges) {
      each.hear_time(each.host.wall_ms());
    }
    world.at(world.now_ms() + 500, [this] { heartbeat(); });
  }
  void flush() {
    for (; !stalled_ && owed_ > 0; --owed_) {
      published_ms_.push_back(world.now_ms());
      if (shipper_) {
        seal();
        continue;
      }
      for (simulated_edge& each : edges) {
        const millis trip_ms = world.network.distance_ms(origin_, each.view.self()) + world.between(0, 10);
        each.host.after(trip_ms, [&each] { each.feed.publish(match); });
      }
    }
  }
  void publish() {
    ++owed_;
    flush();
    world.at(world.now_ms() + segment_period_ms, [this] { publish(); });
  }

  void on_report(cluster::topic about, cluster::gossip_handler handler) override {
    on_report_[about] = std::move(handler);
  }
  void announce(cluster::topic about, std::string bytes) override {
    for (simulated_edge& each : edges) {
      each.host.after(world.between(10, 250),
                      [=, this, &each] { each.hear_broadcast(about, origin_, bytes); });
    }
  }

  std::vector<std::string> keys_{std::string(32, 'k')};
  auth::credentials signer_{keys_};
  std::uint32_t loops_;
  node_id origin_;
  cluster::map_view view_;
  cluster::cluster_clock time_;
  std::map<cluster::topic, cluster::gossip_handler> on_report_;
  cluster::node_settings settings_;
  std::shared_ptr<io::loop> unused_loop_;
  feed::agreed_feed agreed_;
  std::unique_ptr<feed::feed_publisher> shipper_;
  cluster::broadcaster& broadcaster_;
  placement::load_aggregator loads_;
  std::unique_ptr<sessions::origin_sessions> totals_;
  std::deque<queued_transport> transports_;
  std::deque<disk_media> disks_;
  std::vector<millis> published_ms_;
  int owed_ = 0;
  bool stalled_ = false;

 public:
  std::deque<simulated_edge> edges;  // after all that they use

 private:
  std::deque<edge::join_handler> joins_;
  std::vector<std::shared_ptr<simulated_loop>> further_loops_;
  std::vector<std::function<void(const http::request&, const http::response_handle&)>> routers_;
};

}  // namespace touchline::testing
