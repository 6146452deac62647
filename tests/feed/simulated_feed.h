// Three origins and any number of sites, running the real feed code on a simulated network.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "feed/origin/feed_publisher.h"
#include "feed/subscriber/feed_subscriber.h"
#include "model/types.h"
#include "support/agreed_feed.h"
#include "support/fake_world.h"

namespace touchline::feed {

class simulated_feed {
 public:
  static constexpr segment_number retained = 150;

  /// Sites lie on a line, with round trips of 10 to 80 ms. Origins are 10 to 80 ms from them.
  /// With `origin_gap_ms`, each origin is a region, and lies that much further along the line than the last.
  simulated_feed(site_id sites, node_id machines, std::uint64_t seed = 1, double origin_gap_ms = 0)
      : world(seed), machines_(machines), origin_gap_ms_(origin_gap_ms) {
    for (const node_id origin : origins) {
      add_node("o" + std::to_string(origin), cluster::origin, 0);
      roster_.mutable_nodes()->rbegin()->set_region(origin_gap_ms > 0 ? "r" + std::to_string(origin) : "");
    }
    for (site_id site = 0; site < sites; ++site) {
      roster_.add_sites()->set_x(10 + 70.0 * site / sites);
      for (node_id machine = 0; machine < machines; ++machine) {
        edges.push_back(
            add_node("s" + std::to_string(site) + "-m" + std::to_string(machine), cluster::edge, site));
      }
    }
    world.network.distance_ms = [this](node_id from, node_id to) {
      return static_cast<millis>(std::abs(place_of(from) - place_of(to)) / 2);
    };
    world.filter = std::bind_front(&simulated_feed::observe, this);
    map = roster_;
    map.set_epoch(1);
    nodes_.resize(roster_.nodes_size());
    for (node_id id = 0; id < nodes_.size(); ++id) {
      world.run_for(nodes_.size() < 100 ? world.between(0, 30) : 1);
      start(id);
    }
    world.run_for(2000);
  }

  void start(node_id id) {
    auto& host = world[id];
    host.revive();
    host.monotonic_offset_ms = world.between(-900'000, 900'000);
    host.wall_offset_ms += world.between(-50, 50);
    running& node = nodes_[id];
    node.view = std::make_unique<cluster::map_view>(id, id < origins.size() ? map : roster_);
    node.time = std::make_unique<cluster::cluster_clock>(host);
    if (id < origins.size()) {
      agreed.starting = id;
      node.origin = std::make_unique<feed_publisher>(host, host, *node.view, *node.time, agreed);
    } else {
      node.edge =
          std::make_unique<feed_subscriber>(host, host, *node.view, *node.time, world.random(), cache_bytes);
    }
  }
  void kill(node_id id) {
    world[id].kill();
    agreed.watchers.erase(id);
    nodes_[id].edge.reset();
    nodes_[id].origin.reset();
  }

  feed_subscriber& edge(node_id id) { return *nodes_[id].edge; }
  feed_publisher& origin(node_id id) { return *nodes_[id].origin; }
  const cluster::cluster_clock& time(node_id id) { return *nodes_[id].time; }
  cluster::map_view& view(node_id id) { return *nodes_[id].view; }
  [[nodiscard]] std::vector<node_id> site(site_id which) const {
    const auto first = edges.begin() + std::ptrdiff_t{which} * machines_;
    return {first, first + machines_};
  }
  /// The edges that are neither dead nor frozen.
  std::vector<node_id> awake() {
    std::vector<node_id> ids = edges;
    std::erase_if(ids, [&](node_id id) { return world[id].killed() || world[id].paused(); });
    return ids;
  }

  match_id create(const std::string& name) {
    match_head& head = agreed.matches.emplace_back();
    head.info.set_id(static_cast<match_id>(agreed.matches.size()));
    head.info.set_name(name);
    tell_origins();
    return head.info.id();
  }
  void set_init(match_id match, const std::string& bytes) {
    match_head& head = agreed.matches.at(match - 1);
    head.init_hash = agreed.store(bytes);
    ++head.init_revision;
    tell_origins();
  }
  /// Gives the base's hash.
  std::string publish(match_id match, std::size_t size = 4096) {
    match_head& head = agreed.matches.at(match - 1);
    model::seal sealed;
    sealed.set_match(match);
    sealed.set_number(head.next);
    sealed.set_sealed_ms(world[0].wall_ms());
    sealed.set_base_hash(agreed.store(std::to_string(agreed.seals.size()) + std::string(size, 'v')));
    agreed.seals[{match, head.next++}] = std::make_shared<const model::seal>(sealed);
    head.first = head.next - std::min(head.next, retained);
    tell_origins();
    return sealed.base_hash();
  }
  void end(match_id match) {
    match_head& head = agreed.matches.at(match - 1);
    head.info.set_ended_ms(world[0].wall_ms());
    head.info.set_segment_count(head.next);
    tell_origins();
  }
  void publish_map() {
    map.set_epoch(map.epoch() + 1);
    view(origins.front()).adopt(map);
  }

  struct corruption {
    std::optional<node_id> faulty;
    int made = 0;
    int passed_on = 0;  // by any other node
  };
  /// The first of those nodes to send that text has bad memory, and from then on sends another in its place.
  std::shared_ptr<corruption> corrupt_copies_of(const std::string& text, const std::vector<node_id>& among) {
    auto damage = std::make_shared<corruption>();
    world.filter = [=, this](node_id from, node_id to, rpc::channel on, std::string_view bytes) {
      const std::string garbled(text.size(), '#');
      if (bytes.find(garbled) != std::string_view::npos) {
        damage->passed_on += from != damage->faulty ? 1 : 0;
        return true;
      }
      const std::size_t found = bytes.find(text);
      if (found == std::string_view::npos || std::ranges::count(among, from) == 0 ||
          damage->faulty.value_or(from) != from) {
        return true;
      }
      damage->faulty = from;
      ++damage->made;
      world[from].send(to, on, std::string(bytes).replace(found, text.size(), garbled));
      return false;
    };
    return damage;
  }

  bool all_current(const std::vector<node_id>& ids) {
    return std::ranges::all_of(ids, [&](node_id id) { return edge(id).current(); });
  }
  bool none_current(const std::vector<node_id>& ids) {
    return std::ranges::none_of(ids, [&](node_id id) { return edge(id).current(); });
  }
  bool all_hold(const std::vector<node_id>& ids, const std::string& hash) {
    return std::ranges::all_of(ids, [&](node_id id) { return edge(id).held(hash) != nullptr; });
  }

  struct watched {
    millis slowest_segment_ms = 0;
    millis not_current_ms = 0;
  };
  /// Publishes a segment every second, and watches these edges.
  watched play(match_id match, int segments, const std::vector<node_id>& ids) {
    watched seen;
    for (; segments > 0; --segments) {
      const std::string hash = publish(match);
      for (millis waited_ms = 5; waited_ms <= 1000; waited_ms += 5) {
        world.run_for(5);
        seen.not_current_ms += all_current(ids) ? 0 : 5;
        seen.slowest_segment_ms = std::max(seen.slowest_segment_ms, all_hold(ids, hash) ? 0 : waited_ms);
      }
    }
    return seen;
  }

  testing::fake_world world;
  const std::vector<node_id> origins{0, 1, 2};
  std::vector<node_id> edges;
  cluster::cluster_map map;
  agreed_feed agreed;
  std::size_t cache_bytes = default_cache_bytes;
  std::map<site_id, int> bases_entering;   // sent to each site from outside it
  std::map<site_id, node_id> last_feeder;  // the origin that last sent it one
  int bases_within_sites = 0;

 private:
  struct running {
    std::unique_ptr<cluster::map_view> view;
    std::unique_ptr<cluster::cluster_clock> time;
    std::unique_ptr<feed_publisher> origin;
    std::unique_ptr<feed_subscriber> edge;
  };

  node_id add_node(const std::string& name, cluster::node_role role, site_id site) {
    cluster::node_entry& node = *roster_.add_nodes();
    node.set_name(name);
    node.set_role(role);
    node.set_site(site);
    return static_cast<node_id>(roster_.nodes_size() - 1);
  }
  [[nodiscard]] site_id site_of(node_id id) const { return roster_.nodes(static_cast<int>(id)).site(); }
  [[nodiscard]] double place_of(node_id id) const {
    return id < origins.size() ? id * origin_gap_ms_ : roster_.sites(static_cast<int>(site_of(id))).x();
  }
  void tell_origins() {
    for (const auto& [id, watcher] : agreed.watchers) {
      world[id].after(world.between(0, 10), [this, watcher] {
        std::ranges::for_each(agreed.matches, watcher, [](const match_head& each) { return each.info.id(); });
      });
    }
  }
  bool observe(node_id from, node_id to, rpc::channel /*on*/, std::string_view bytes) {
    wire::packet packet;
    if (bytes.size() > 1000 && packet.ParseFromString(std::string(bytes)) && packet.news().has_base() &&
        world.connected(from, to)) {
      ++(from < origins.size() || site_of(from) != site_of(to) ? bases_entering[site_of(to)]
                                                               : bases_within_sites);
      if (from < origins.size()) {
        last_feeder[site_of(to)] = from;
      }
    }
    return true;
  }

  node_id machines_;
  double origin_gap_ms_;
  cluster::cluster_map roster_;
  std::vector<running> nodes_;
};

}  // namespace touchline::feed
