// The making side: takes orders from the site, has each composite made once, and sends it to all who asked.
// Every order for a segment that exists is answered with the composite, a refusal or an excuse, and pulses
// until then.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <span>

#include "model/types.h"
#include "render/render.pb.h"
#include "render/render_scheduler.h"
#include "rpc/transport.h"

namespace touchline::render {

class render_server {
 public:
  /// `for_self` gets the answers to this machine's own orders.
  render_server(util::scheduler& clock, rpc::transport& peers, node_id self, source_cache& segments,
                offload run, std::uint32_t threads, render_scheduler::result_handler for_self);

  void take(node_id from, const wire::order& order);
  /// Starts on what was ordered ahead, and forgets what has grown old.
  void match_changed(match_id match);

  [[nodiscard]] render_scheduler& bench() { return workshop_; }
  [[nodiscard]] const render_scheduler& bench() const { return workshop_; }

 private:
  struct item {
    absl::InlinedVector<node_id, 6> customers;  // still to be answered
    std::uint32_t viewers = 0;
    std::optional<render_scheduler::rank> queued;
    shared_bytes made;
  };
  struct book {
    absl::flat_hash_map<combination, item> items;
    std::vector<combination> unstarted;
    std::size_t bytes = 0;
  };

  void unqueue(book& orders);
  void start(segment_key segment);
  void queue(const composite_key& key, item& wanted, const source_cache::composer_ptr& composer);
  void answer(const composite_key& key, const shared_bytes& bytes);
  void send(const composite_key& key, const shared_bytes& bytes, std::span<const node_id> customers);
  void excuse(node_id customer);
  void send_refusals();
  void pulse();
  void forget_old();

  rpc::transport& peers_;
  node_id self_;
  source_cache& shelf_;
  render_scheduler::result_handler for_self_;
  render_scheduler workshop_;
  std::map<segment_key, book> books_;
  std::size_t kept_bytes_ = 0;
  /// How many segments in a row each combination has been refused for. Each raises its worth.
  absl::flat_hash_map<std::pair<match_id, combination>, std::uint32_t> starved_;
  std::map<std::pair<node_id, segment_key>, wire::control> refusals_;
  util::timer refusal_timer_;
  util::timer pulse_timer_;
};

}  // namespace touchline::render
