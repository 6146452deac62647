// Sites of simulated edges, an encoder, and viewers who follow the simplest player's rules: on an error, or
// on silence for 500 ms past `wait`, they drop the request and ask the next URL. A seed replays any run.
#pragma once

#include <gtest/gtest.h>

#include "edge/simulated_edge.h"
#include "support/seeded_randomness.h"

namespace touchline::testing {

struct network_layout {
  std::uint32_t sites = 1;
  std::uint32_t machines = 3;
  std::uint32_t capacity = 10'000;
  std::uint64_t seed = 1;
  std::uint32_t shards_each = 1;    // of a machine, each with another first fallback
  std::uint32_t removed_sites = 0;  // which the map still names
  cluster::cdn_settings cdn;
};

/// One request at a time, answered into `on_response`.
class simulated_connection final : public http::responder {
 public:
  struct answer {
    int status = 0;
    std::string headers;
    std::string viewer_box;
    std::string label;  // the compositor's
    millis first_byte_ms = 0;
    millis last_byte_ms = 0;
    congestion::traffic_class traffic{};
    std::uint32_t viewer = 0;
    std::function<millis()> expires_ms;
    bool finish_once_begun = false;
    bool read_next_promptly = false;
    bool counts_as_delivered = false;
    shared_bytes video;
  };

  static constexpr millis one_way_ms = 15;

  void get(fake_world& world, simulated_edge& at, const std::string& token, segment_number number,
           const std::string& query) {
    const bool new_connection = std::exchange(at_, &at) != &at || !last;
    last.reset();
    arrived_ms_ = world.now_ms() + one_way_ms;
    world.at(arrived_ms_, [=, &at, reply = http::response_handle(*this, ++serial)] {
      if (!at.host.killed()) {
        at.receive(token, number, query, reply, new_connection);
      }
    });
  }

  /// For a request that the test hands to its handler itself.
  http::response_handle open(simulated_edge& at) {
    at_ = &at;
    return {*this, ++serial};
  }
  http::response_handle open(simulated_edge& at, millis arrived_ms) {
    arrived_ms_ = arrived_ms;
    return open(at);
  }

  simulated_socket& socket() { return socket_; }

  std::uint64_t serial = 0;
  bool hung_up = false;
  bool reports_delivery = false;
  millis sending_ms = 0;  // from a request's first byte to its last
  std::optional<answer> last;
  std::function<void()> on_response = [] {};

  [[nodiscard]] bool serves(std::uint64_t which) const override { return which == serial && !last; }
  [[nodiscard]] millis now_ms() const override { return at_->host.now_ms(); }
  millis arrived_ms() override { return arrived_ms_ - sending_ms; }
  millis completed_ms() override { return arrived_ms_; }
  [[nodiscard]] bool client_gone() const override { return hung_up; }
  [[nodiscard]] millis probe_client() override { return now_ms(); }
  void respond(const http::response& whole) override {
    const std::size_t bytes = whole.body_bytes() + 200;
    const auto line_ms = static_cast<millis>(static_cast<double>(bytes) / (socket_.mbit_s * 125));
    const millis sent_ms =
        std::max(at_->send(socket_, bytes, !whole.chain.empty(), whole.viewer), now_ms() + line_ms);
    at_->spend_later(whole.on_delivered ? at_->costs.overlay_us : 0);
    last = {whole.status,
            std::string(whole.headers),
            std::string(whole.body) + (whole.tail ? *whole.tail : ""),
            whole.chain.empty() ? "" : *whole.chain[0],
            now_ms() + one_way_ms,
            sent_ms + one_way_ms,
            whole.traffic,
            whole.viewer,
            whole.expires_ms,
            whole.finish_once_begun,
            whole.read_next_promptly,
            whole.on_delivered != nullptr,
            whole.chain.empty() ? nullptr : whole.chain.back()};
    if (reports_delivery && whole.on_delivered) {
      at_->host.after(sent_ms + (2 * one_way_ms) - now_ms(), whole.on_delivered);
    }
    on_response();
  }
  void abort() override { ADD_FAILURE(); }

 private:
  simulated_edge* at_ = nullptr;
  simulated_socket socket_;
  millis arrived_ms_ = 0;
};

class simulated_network {
 public:
  struct viewer {
    session_claims session;
    std::string token;
    std::vector<node_id> urls;
    std::size_t url = 0;
    node_id at = 0;
    segment_number next = 0;
    millis joined_ms = 0;
    simulated_connection connection;
  };
  struct counts {
    std::uint64_t own = 0;
    std::uint64_t plain = 0;
    std::uint64_t late = 0;  // beyond the promise
    std::uint64_t abandoned = 0;
    std::uint64_t redirects = 0;
    std::uint64_t told_to_wait = 0;
    std::uint64_t joins_refused = 0;
    millis longest_ms = 0;
  };

  explicit simulated_network(const network_layout& layout) : randomness(layout.seed), world(layout.seed) {
    cluster::cluster_map map;
    const node_id count = layout.sites * layout.machines;
    for (node_id id = 0; id < count; ++id) {
      if (id % layout.machines == 0) {
        map.add_sites()->set_name("s" + std::to_string(id / layout.machines));
      }
      cluster::node_entry& node = *map.add_nodes();
      node.set_site(id / layout.machines);
      node.set_public_url("http://" + std::to_string(id));
      for (node_id stride = 1; stride <= layout.shards_each; ++stride) {
        cluster::shard_entry& shard = *map.add_shards();
        shard.set_home(id);
        for (node_id step = 0; step < std::min(3U, count); ++step) {
          shard.add_replicas((id + step * stride * (layout.sites >= 3 ? layout.machines : 1)) % count);
        }
      }
    }
    for (std::uint32_t removed = 0; removed < layout.removed_sites; ++removed) {
      map.add_sites();
    }
    for (node_id id = 0; id < count; ++id) {
      edges.emplace_back(world, id, map, edges, signer, layout.capacity,
                         edge_surroundings{.cdn = layout.cdn});
    }
    set_segment_bytes(4096);
    set_costs({});
    world.run_for(2000);
  }

  void set_costs(edge_costs costs) {
    for (simulated_edge& each : edges) {
      each.costs = costs;
      each.compositor.cost_ms = costs.render_ms;
    }
  }
  void set_segment_bytes(std::size_t bytes) {
    for (simulated_edge& each : edges) {
      each.feed.base = share(std::string(bytes, 'x'));
    }
  }

  /// Publishes a segment now and every 2 s. While `stalled`, they pile up, and then come together.
  void start_match(match_id match) {
    owed_[match] += 1;
    for (; !stalled && owed_[match] > 0; --owed_[match]) {
      published_ms_[match].push_back(world.now_ms());
      for (simulated_edge& each : edges) {
        each.feed.match(match);
        each.host.after(0, [&each, match] { each.feed.publish(match); });
      }
    }
    world.at(world.now_ms() + segment_period_ms, [this, match] { start_match(match); });
  }

  /// That many people over that span, spread over the machines, with choices that favour the first.
  void join(match_id match, std::uint32_t people, millis span_ms) {
    for (std::uint32_t person = 0; person < people; ++person) {
      world.at(world.now_ms() + (span_ms * person / people), [this, match, person] {
        const auto skewed = [this] { return world.between(0, world.between(0, 19)); };
        const combination choice = nth(static_cast<int>(skewed() * 20 + skewed()));
        simulated_edge& nearest = edges[person % edges.size()];
        placement::placement_service& placement = nearest.core.context().placement;
        nearest.receive_join(match, choice,
                             [this, match, &placement](std::optional<placement::placed> place) {
                               if (!place) {
                                 ++seen.joins_refused;
                                 return;
                               }
                               viewer& who = viewers.emplace_back();
                               who.session = place->session;
                               who.token = signer.token_for(place->session);
                               who.urls = placement.route(place->session, place->machine);
                               who.at = place->machine;
                               who.next = published_ms_[match].size() - 1;
                               who.joined_ms = world.now_ms();
                               who.connection.on_response = [this, &who] { on_response(who); };
                               who.connection.sending_ms = viewers.size() % 5 == 0 ? slow_sending_ms : 0;
                               ask(who);
                             });
      });
    }
  }

  /// Its viewers' connections are reset.
  void kill(node_id machine) {
    world[machine].kill();
    for (viewer& who : viewers) {
      if (who.at == machine) {
        fail_over(who);
      }
    }
  }

  /// What viewers get in that many seconds.
  counts run_s(millis seconds) {
    seen = {};
    world.run_for(seconds * 1000);
    return seen;
  }

  seeded_randomness randomness;
  fake_world world;
  std::vector<std::string> keys{std::string(32, 'k')};
  auth::credentials signer{keys};
  std::deque<simulated_edge> edges;
  std::deque<viewer> viewers;
  bool stalled = false;
  bool stock = false;          // viewers send no `wait`, and follow a redirect for one segment only
  bool patient = false;        // viewers keep a silent request open, as players that hedge do
  millis slow_sending_ms = 0;  // for the requests of one viewer in five
  millis least_wait_ms = 400;
  counts seen;

 private:
  void ask(viewer& who) {
    const millis due_ms = published_ms_[who.session.match].back() + segment_period_ms;
    const bool exists = who.next < published_ms_[who.session.match].size();
    const millis wait_ms = std::max<millis>(exists ? 0 : due_ms + 300 - world.now_ms(), least_wait_ms);
    who.connection.get(world, edges[who.at], who.token, who.next,
                       stock ? "" : "wait=" + std::to_string(wait_ms));
    world.at(world.now_ms() + wait_ms + 500, [this, &who, serial = who.connection.serial] {
      const auto& last = who.connection.last;
      if (!patient && who.connection.serial == serial && (!last || last->first_byte_ms > world.now_ms())) {
        ++seen.abandoned;
        fail_over(who);
      }
    });
  }

  void fail_over(viewer& who) {
    who.at = who.urls[++who.url % who.urls.size()];
    ask(who);
  }

  void on_response(viewer& who) {
    world.at(who.connection.last->last_byte_ms, [this, &who, serial = who.connection.serial] {
      if (who.connection.serial != serial) {
        return;
      }
      const simulated_connection::answer got = *who.connection.last;
      if (got.status == 200) {
        count(who, got);
        who.at = stock ? who.urls[who.url % who.urls.size()] : who.at;
      } else if (got.status == 307) {
        ++seen.redirects;
        who.at = std::stoul(got.headers.substr(got.headers.find("//") + 2));
      } else if (got.status == 204) {
        ++seen.told_to_wait;
      } else {
        ++who.connection.serial;
        world.at(world.now_ms() + 30, [this, &who] { fail_over(who); });
        return;
      }
      ask(who);
    });
  }

  void count(viewer& who, const simulated_connection::answer& got) {
    const bool plain = got.label == "plain";
    if (!plain) {
      EXPECT_EQ(got.label, fake_compositor::label(who.next, who.session.first_choice));
    }
    EXPECT_EQ(got.viewer_box.find("receipt") == std::string::npos, plain);
    const millis wait_ms =
        world.now_ms() - std::max(published_ms_[who.session.match].at(who.next), who.joined_ms);
    ++(plain ? seen.plain : seen.own);
    seen.late += wait_ms > promised_ms ? 1 : 0;
    seen.longest_ms = std::max(seen.longest_ms, wait_ms);
    ++who.next;
  }

  std::map<match_id, std::vector<millis>> published_ms_;
  std::map<match_id, int> owed_;
};

}  // namespace touchline::testing
