#include "many_edges/edge_network.h"

#include "cluster/link_policy.h"
#include "ctl/cluster_file.h"
#include "ctl/site_plane.h"
#include "feed/origin/feed_publisher.h"
#include "many_edges/viewer_port.h"
#include "origin/controller/cluster_controller.h"
#include "placement/load_aggregator.h"
#include "rpc/mesh.h"
#include "sessions/origin_sessions.h"
#include "support/agreed_feed.h"
#include "support/edge_routes.h"
#include "support/fake_etcd.h"
#include "support/seeded_randomness.h"

namespace touchline::testing {
namespace {

constexpr match_id the_match = 1;
constexpr std::size_t stand_in_bytes = 4096;
constexpr int stats_layers = 12;
constexpr const char* signing_secret = "the secret that signs members' tokens";
constexpr double least_round_trip_ms = 10;
constexpr double most_round_trip_ms = 80;
constexpr millis viewer_round_trip_ms = 10;  // to the nearest site
constexpr millis max_start_ms = 60'000;
constexpr edge_costs usual_costs{.read_us = 20, .write_us = 24, .connection_us = 300};

node_id number_in(std::string_view address) {
  return std::stoul(std::string(address.substr(address.rfind('n') + 1)));
}

cluster::cluster_map draw_roster(const network_shape& shape) {
  cluster::cluster_map roster;
  for (const ctl::point place :
       ctl::scatter_sites(shape.sites, shape.seed, least_round_trip_ms, most_round_trip_ms)) {
    cluster::site_entry& site = *roster.add_sites();
    site.set_name(fmt::format("s{}", roster.sites_size() - 1));
    site.set_x(place.x);
    site.set_y(place.y);
  }
  const node_id edges = shape.sites * shape.machines;
  for (node_id id = 0; id < edges + edge_network::origin_count; ++id) {
    cluster::node_entry& node = *roster.add_nodes();
    node.set_name(fmt::format("n{}", id));
    node.set_peer_address(node.name());
    node.set_public_url(edge_network::url_of(id));
    id < edges ? node.set_site(id / shape.machines) : node.set_role(cluster::origin);
  }
  return roster;
}

/// Origins stand together in the middle of the sites.
ctl::point place_of(const cluster::cluster_map& roster, node_id id) {
  const cluster::node_entry& node = roster.nodes(static_cast<int>(id));
  if (node.role() == cluster::edge) {
    const cluster::site_entry& site = roster.sites(static_cast<int>(node.site()));
    return {site.x(), site.y()};
  }
  ctl::point middle;
  for (const cluster::site_entry& site : roster.sites()) {
    middle.x += site.x() / roster.sites_size();
    middle.y += site.y() / roster.sites_size();
  }
  return middle;
}

/// As src/origin/node.cpp wires them.
struct origin_parts {
  origin_parts(fake_world::node& host, rpc::transport& peers, node_id id, const cluster::cluster_map& roster,
               feed::source& sealed, fake_etcd_data& stored, std::uint64_t random)
      : view(id, roster),
        time(host),
        etcd(host, stored),
        shipper(host, peers, view, time, sealed),
        ledger(sessions::make_origin_sessions({host, peers, view, time, random}, shipper)),
        loads(host, view, shipper),
        controller(
            host, etcd, view,
            [this, &host](node_id node) -> std::optional<millis> {
              const auto heard_ms = node == view.self() ? host.now_ms() : shipper.last_heard_ms(node);
              return heard_ms ? std::optional(host.now_ms() - *heard_ms) : std::nullopt;
            },
            [this](cluster::cluster_map& next) { return ledger->revise(next); }, [] { return true; }) {
    ledger->set_played({});
  }

  cluster::map_view view;
  cluster::cluster_clock time;
  fake_etcd etcd;
  feed::feed_publisher shipper;
  std::unique_ptr<sessions::origin_sessions> ledger;
  placement::load_aggregator loads;
  origin::cluster_controller controller;
};

}  // namespace

class edge_network::parts {
 public:
  explicit parts(const network_shape& wanted)
      : shape(wanted), randomness(shape.seed), world(shape.seed), roster(draw_roster(shape)) {
    const node_id edge_count = shape.sites * shape.machines;
    hosts.resize(roster.nodes_size());
    stolen_ms.resize(hosts.size());
    for (node_id id = 0; id < hosts.size(); ++id) {
      places.push_back(place_of(roster, id));
      ports.emplace_back(world, id, [this, id](const std::string& address) {
        const node_id to = number_in(address);
        return std::pair(tcp_socket::route{&hosts[id], &hosts[to], one_way_ms(id, to)}, &ports[to]);
      });
    }
    for (node_id id = 0; id < hosts.size(); ++id) {
      world[id].pause();
    }
    for (node_id id = 0; id < edge_count; ++id) {
      add_edge(id);
    }
    for (node_id id = edge_count; id < hosts.size(); ++id) {
      sealed.starting = id;
      origins.emplace_back(world[id], add_mesh(id), id, roster, sealed, stored, world.random());
    }
    // Real nodes do not start in the same millisecond, and their timers keep the difference.
    for (node_id id = 0; id < hosts.size(); ++id) {
      world.at(world.now_ms() + world.between(0, segment_period_ms), [this, id] { world[id].resume(); });
    }
    start_match();
    for (node_id id = 0; id < edge_count; ++id) {
      hosts[id].packets_per_s = shape.packets_per_s;
    }
  }

  [[nodiscard]] millis one_way_ms(node_id from, node_id to) const {
    return 1 + std::lround(std::hypot(places[from].x - places[to].x, places[from].y - places[to].y) / 2);
  }

  network_shape shape;
  seeded_randomness randomness;
  fake_world world;
  cluster::cluster_map roster;
  std::vector<ctl::point> places;
  std::vector<packet_host> hosts;
  std::vector<millis> stolen_ms;  // since the last segment
  std::map<node_id, millis> thaws_ms;
  std::vector<millis> published_ms;
  std::deque<peer_port> ports;
  std::array<rpc::link_keys, 1> link_keys{{{"id", "key"}}};
  std::vector<std::unique_ptr<rpc::transport>> meshes;
  std::vector<std::string> session_keys{std::string(32, 'k')};
  auth::credentials signer{session_keys};
  cluster::node_settings settings{
      .secrets = {.member_secrets = {signing_secret}, .session_keys = session_keys},
      .sign_in = {.accept_member_secret = true}};
  io::loop unused_loop;
  fake_etcd_data stored;
  feed::agreed_feed sealed;
  std::deque<origin_parts> origins;
  std::deque<disk_media> disks;
  std::deque<viewer_port> doors;
  std::deque<simulated_edge> edges;
  std::deque<edge_routes> routers;

 private:
  [[nodiscard]] const cluster::map_view* view_of(node_id id) const {
    const node_id edge_count = shape.sites * shape.machines;
    if (id < edge_count) {
      return id < edges.size() ? &edges[id].view : nullptr;
    }
    return id - edge_count < origins.size() ? &origins[id - edge_count].view : nullptr;
  }

  /// As src/main/node.cpp does.
  rpc::transport& add_mesh(node_id id) {
    rpc::mesh_options options{.self = id};
    options.keys = [this] { return std::span<const rpc::link_keys>(link_keys); };
    options.may_send = [this, id](node_id peer, rpc::channel on) {
      return cluster::may_send(*view_of(id), peer, on);
    };
    options.address_of = [this](node_id peer) { return roster.nodes(static_cast<int>(peer)).peer_address(); };
    return *meshes.emplace_back(rpc::make_mesh(world[id], ports[id].network(), options));
  }

  void add_edge(node_id id) {
    simulated_edge& added =
        edges.emplace_back(world, id, roster, edges, signer, shape.capacity,
                           edge_surroundings{.peers = &add_mesh(id),
                                             .disk = &disks.emplace_back(disk_media{.backups_kept = 0}),
                                             .real_feed = true});
    added.real_feed().follow_verdicts([&added](node_id each) { return added.control.slow().is_slow(each); });
    added.real_feed().follow_panic([&added] { return added.control.health().peers().panicking(); });
    added.costs = usual_costs;
    added.compositor.cost_ms = usual_costs.render_ms;
    edge_routes& routes =
        routers.emplace_back(added.node_context(settings, unused_loop), added.core, added.real_sessions());
    doors.emplace_back(added, shape.https, std::bind_front(&edge_routes::handle, &routes));
  }

  void start_match() {
    model::match_info& info = sealed.matches.emplace_back().info;
    info.set_id(the_match);
    info.set_name(match_name);
    *info.mutable_choices() = twenty_by_twenty();
    for (int layer = 1; layer < stats_layers; ++layer) {
      info.mutable_choices()->add_stats(fmt::format("layer{}", layer));
    }
    const auto is_ready = [](simulated_edge& each) {
      return each.core.context().feed.current() && each.view.map().shards_size() > 0 &&
             each.real_sessions().ready();
    };
    for (const millis began_ms = world.now_ms(); !std::ranges::all_of(edges, is_ready); world.run_for(100)) {
      if (world.now_ms() - began_ms > max_start_ms) {
        throw std::runtime_error("the edges never became ready");
      }
    }
    publish();
    world.run_for(segment_period_ms / 2);
  }

  void publish() {
    const segment_number number = sealed.matches.front().next++;
    model::seal next;
    next.set_match(the_match);
    next.set_number(number);
    next.set_duration_ms(segment_period_ms);
    next.set_timescale(1000);
    next.set_base_hash(sealed.store(std::to_string(number) + std::string(stand_in_bytes, 'v')));
    next.set_peak_bits_per_s(model::bits_per_s(stand_in_bytes, segment_period_ms));
    next.set_sealed_ms(world[0].wall_ms());
    sealed.seals[{the_match, number}] = std::make_shared<const model::seal>(next);
    published_ms.push_back(world.now_ms());
    for (const auto& [origin, tell] : sealed.watchers) {
      world[origin].after(world.between(0, 10), [&tell] { tell(the_match); });
    }
    for (node_id id = 0; id < edges.size(); ++id) {
      const millis lost_ms = std::min(std::exchange(stolen_ms[id], 0), segment_period_ms);
      edges[id].window().set_stolen_share(static_cast<double>(lost_ms) / segment_period_ms);
    }
    world.at(world.now_ms() + segment_period_ms, [this] { publish(); });
  }
};

edge_network::edge_network(const network_shape& shape) : parts_(std::make_unique<parts>(shape)) {}

edge_network::~edge_network() = default;

const network_shape& edge_network::shape() const {
  return parts_->shape;
}

const cluster::cluster_map& edge_network::map() const {
  return parts_->origins.front().view.map();
}

const model::catalogue& edge_network::catalogue() const {
  return parts_->sealed.matches.front().info.choices();
}

fake_world& edge_network::world() {
  return parts_->world;
}

util::scheduler& edge_network::viewers_clock() {
  return world()[edge_count() + origin_count];
}

packet_host& edge_network::host(node_id node) {
  return parts_->hosts.at(node);
}

const peer_port_counts& edge_network::mesh_counts(node_id node) const {
  return parts_->ports.at(node).counts;
}

std::string edge_network::url_of(node_id edge) {
  return fmt::format("https://n{}", edge);
}

std::string edge_network::member_token(std::uint64_t person) {
  // It expires by the real clock, which can be years from the simulated one.
  constexpr millis twenty_years_ms = millis{20} * 365 * 86'400'000;
  return ctl::mint_member_token(signing_secret, std::to_string(person), twenty_years_ms);
}

std::shared_ptr<tcp_socket> edge_network::dial(site_id nearest, std::string_view url) {
  const node_id edge = number_in(url);
  const millis one_way_ms = (viewer_round_trip_ms / 2) + parts_->one_way_ms(nearest * shape().machines, edge);
  return tcp_socket::dial(world(), {nullptr, &host(edge), one_way_ms}, parts_->doors.at(edge).listener());
}

void edge_network::freeze_process(node_id node, millis for_ms) {
  millis& thaws_ms = parts_->thaws_ms[node];
  thaws_ms = std::max(thaws_ms, world().now_ms() + for_ms);
  world()[node].pause();
  world().at(thaws_ms, [this, node, &thaws_ms] {
    if (world().now_ms() >= thaws_ms) {
      world()[node].resume();
    }
  });
}

void edge_network::freeze_host(node_id node, millis for_ms) {
  freeze_process(node, for_ms);
  host(node).stalled_until_ms = std::max(host(node).stalled_until_ms, world().now_ms() + for_ms);
  parts_->stolen_ms[node] += for_ms;
}

const std::vector<millis>& edge_network::published_ms() const {
  return parts_->published_ms;
}

std::optional<sessions::totals> edge_network::totals() const {
  std::optional<sessions::totals> newest;
  for (const origin_parts& each : parts_->origins) {
    auto found = each.ledger->impressions().totals_of(the_match);
    if (found && (!newest || found->complete_as_of_ms > newest->complete_as_of_ms)) {
      newest = std::move(found);
    }
  }
  return newest;
}

edge_network::edge_figures edge_network::figures(node_id edge) const {
  simulated_edge& machine = parts_->edges.at(edge);
  const edge::edge_context& its = machine.core.context();
  return {.places = its.viewers.count(),
          .limit = its.placement.limit(),
          .has_feed = its.feed.current(),
          .panicking = its.health.panicking(),
          .window_bytes = machine.window().window_bytes(),
          .door_share = machine.door_share};
}

}  // namespace touchline::testing
