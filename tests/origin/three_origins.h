// Three origins' publishing halves, or as many as a layout has, on one simulated clock, network and etcd,
// each with a real folder.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <filesystem>

#include "model/types.h"
#include "origin/ingest/publishing.h"
#include "origin/ingest/requests/requests.h"
#include "origin/keys/key_supplier.h"
#include "support/fake_etcd.h"
#include "support/fake_world.h"
#include "util/bytes.h"

namespace touchline::origin {

/// An event of a type that changes no overlay.
inline std::string note(std::uint64_t seq, millis time_ms, std::string_view text = "") {
  return fmt::format(R"({{"seq":{},"time":{},"type":"note","text":"{}"}})", seq, time_ms, text) + "\n";
}

inline std::string notes(std::uint64_t first, std::uint64_t last, millis time_ms,
                         std::string_view text = "") {
  std::string lines;
  for (std::uint64_t seq = first; seq <= last; ++seq) {
    lines += note(seq, time_ms, text);
  }
  return lines;
}

struct origin_layout {
  std::vector<std::string> regions{"", "", ""};  // of each origin. etcd's leader is in the first
  millis rtt_ms = 0;                             // between regions
};

class three_origins {
 public:
  using pending = std::shared_ptr<std::optional<publish_result>>;
  static constexpr match_id first_match = 1;

  struct machine {
    std::unique_ptr<cluster::map_view> view;
    std::unique_ptr<cluster::cluster_clock> time;
    std::unique_ptr<testing::fake_etcd> etcd;
    std::unique_ptr<key_supplier> content_keys;
    std::unique_ptr<publishing> parts;
  };

  explicit three_origins(std::uint64_t seed = 1, origin_layout where = {})
      : world(seed), layout(std::move(where)), machines(layout.regions.size()) {
    if (layout.rtt_ms > 0) {
      spread_out();
    }
    for (node_id id = 0; id < machines.size(); ++id) {
      start(id);
    }
    world.run_for(50 + (2 * layout.rtt_ms));
    create(0, "final");
  }
  three_origins(const three_origins&) = delete;
  three_origins& operator=(const three_origins&) = delete;
  ~three_origins() {
    std::error_code ignored;
    std::filesystem::remove_all(root_, ignored);
  }

  void start(node_id id, bool has_map = true) {
    cluster::cluster_map map;
    map.set_origin_rtt_ms(layout.rtt_ms);
    for (std::size_t place = 0; place < machines.size(); ++place) {
      auto& entry = *map.add_nodes();
      entry.set_name(fmt::format("origin{}", place));
      entry.set_role(cluster::origin);
      entry.set_region(layout.regions[place]);
    }
    if (has_map) {
      map.add_shards();
    }
    auto& node = world[id];
    node.revive();
    const offload soon = [&node](std::function<void()> job, std::function<void()> done) {
      node.after(1, [job = std::move(job), done = std::move(done)] {
        job();
        done();
      });
    };
    const offload verifier = [this, &node, free_ms = millis{0}](std::function<void()> job,
                                                                std::function<void()> done) mutable {
      free_ms = std::max(free_ms, node.now_ms()) + verification_ms;
      node.after(std::max<millis>(1, free_ms - node.now_ms()),
                 [this, job = std::move(job), done = std::move(done)] {
                   ++verifications;
                   job();
                   done();
                 });
    };
    machine& made = machines.at(id);
    made.view = std::make_unique<cluster::map_view>(id, map);
    made.etcd = std::make_unique<testing::fake_etcd>(node, stored);
    made.etcd->one_way_ms += etcd_distance_ms(id);
    made.time = std::make_unique<cluster::cluster_clock>(node);
    made.time->set(wall_ms());
    made.content_keys = std::make_unique<key_supplier>(
        node, secrets,
        [this, &node](std::function<void()> job, std::function<void()> done) {
          node.after(key_service_ms, [job = std::move(job), done = std::move(done)] {
            job();
            done();
          });
        },
        [this](const std::string& url, const std::string& document) { return key_service(url, document); });
    made.parts =
        std::make_unique<publishing>(node, *made.time, node, *made.view, *made.etcd, folder(id),
                                     publishing_workers{soon, soon, soon, soon, soon, verifier},
                                     origin_services{.check_wrapping_keys = [this] { return keys_refusal; },
                                                     .content_keys = made.content_keys.get(),
                                                     .busy_share = [this] { return busy_share; }});
  }
  void kill(node_id id) {
    world[id].kill();
    machines.at(id).parts.reset();
  }
  void wipe(node_id id) {
    kill(id);
    std::filesystem::remove_all(folder(id));
  }
  bool becomes_healthy(node_id id) {
    return world.run_until([&] { return machines.at(id).parts->healthy(); }, 5000) <= 5000;
  }

  /// Undoes any change to the network's distances.
  void spread_out() {
    world.network.distance_ms = [this](node_id from, node_id to) {
      return layout.regions.at(from) == layout.regions.at(to) ? 0 : layout.rtt_ms / 2;
    };
  }
  /// Each way. A call costs one round trip in the leader's region, and two elsewhere.
  [[nodiscard]] millis etcd_distance_ms(node_id id) const {
    return layout.regions.at(id) == layout.regions.front() ? layout.rtt_ms / 2 : layout.rtt_ms;
  }
  /// The origins that fail together with this one: itself alone, if it names no region.
  [[nodiscard]] std::vector<node_id> region_of(node_id id) const {
    std::vector<node_id> ids;
    for (node_id other = 0; other < machines.size(); ++other) {
      if (other == id || (!layout.regions[id].empty() && layout.regions[other] == layout.regions[id])) {
        ids.push_back(other);
      }
    }
    return ids;
  }

  [[nodiscard]] std::filesystem::path folder(node_id id) const { return root_ / std::to_string(id); }
  [[nodiscard]] std::filesystem::path file_of(node_id id, std::string_view bytes) const {
    return folder(id) / "blobs-1" / util::to_hex(util::sha256(bytes));
  }
  publish_queue& at(node_id id) { return machines.at(id).parts->requests(); }
  metadata_cache& feed(node_id id) { return machines.at(id).parts->feed(); }
  testing::fake_etcd& etcd(node_id id) { return *machines.at(id).etcd; }
  millis wall_ms() { return world[0].wall_ms(); }

  pending send(node_id id, submission job) {
    auto result = std::make_shared<std::optional<publish_result>>();
    at(id).submit(std::move(job), [result](const publish_result& given) { *result = given; });
    return result;
  }
  publish_result await(const pending& result) {
    world.run_until([&] { return result->has_value(); }, 40'000);
    return result->value_or(publish_result{0, "no answer"});
  }
  publish_result ask(node_id id, submission job) { return await(send(id, std::move(job))); }
  /// As a client that follows a redirect.
  publish_result overwrite(node_id id, const std::function<submission()>& write) {
    publish_result first = ask(id, write());
    if (first.status != 307) {
      return first;
    }
    submission again = write();
    again.source = {.arrived_ms = world[id].now_ms(), .after = first.expected};
    return ask(id, std::move(again));
  }

  publish_result create(node_id id, const std::string& name, std::uint32_t cost = 1) {
    model::catalogue choices;
    choices.set_cost(cost);
    return ask(id, create_match(at(id), name, choices));
  }
  publish_result put(node_id id, std::uint64_t number, millis time_ms, const std::string& bytes = "video") {
    return ask(id, put_segment(at(id), "final", number, time_ms, bytes));
  }
  publish_result post(node_id id, const std::string& lines) {
    return ask(id, post_events(at(id), "final", lines));
  }
  publish_result end(node_id id) { return ask(id, end_match(at(id), "final")); }

  model::seal seal(node_id id, segment_number number) {
    const match_metadata* match = feed(id).match("final");
    const auto found = feed(id).find(match != nullptr ? match->id() : first_match, number);
    EXPECT_TRUE(found) << "origin " << id << " lacks segment " << number;
    return found ? *found : model::seal();
  }
  std::string read(node_id id, std::string_view hash) {
    auto got = std::make_shared<std::optional<std::string>>();
    feed(id).read(hash, [got](const shared_bytes& bytes) { *got = bytes ? *bytes : ""; });
    world.run_until([&] { return got->has_value(); }, 5000);
    return got->value_or("");
  }

  /// Origins then learn of each other's writes only from etcd.
  void drop_commit_notices() {
    world.filter = [](node_id, node_id, rpc::channel on, std::string_view) {
      return on != rpc::channel::origin;
    };
  }

  testing::fake_world world;
  testing::fake_etcd_data stored;
  origin_layout layout;
  std::vector<machine> machines;
  millis verification_ms = 0;  // an origin does one at a time
  int verifications = 0;
  double busy_share = 0;
  refusal keys_refusal;
  cluster::keys secrets{.wrapping_keys = {std::string(32, 'w')}};
  key_service_call key_service;
  millis key_service_ms = 50;

 private:
  /// In memory, since these tests flush thousands of files.
  std::filesystem::path root_ = "/dev/shm/touchline-test-" + util::to_hex(util::random_bytes(6));
};

}  // namespace touchline::origin
