// The making side: takes orders from the site, has each composite made once, and sends it to all who asked.
// Every order for a segment that exists is answered with the composite, a refusal or an excuse, and pulses
// until then.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <span>

#include "assembly/assembly.pb.h"
#include "assembly/workshop.h"
#include "net/transport.h"

namespace touchline::assembly {

class maker {
 public:
  /// `for_self` gets the answers to this machine's own orders.
  maker(base::scheduler& clock, net::transport& peers, node_id self, shelf& segments, offload run,
        std::uint32_t threads, workshop::result_handler for_self);

  void take(node_id from, const wire::order& order);
  /// Starts on what was ordered ahead, and forgets what has grown old.
  void match_changed(match_id match);

  [[nodiscard]] workshop& bench() { return workshop_; }
  [[nodiscard]] const workshop& bench() const { return workshop_; }

 private:
  struct item {
    absl::InlinedVector<node_id, 6> customers;  // still to be answered
    std::uint32_t viewers = 0;
    std::optional<workshop::rank> queued;
    shared_bytes made;
  };
  struct book {
    absl::flat_hash_map<combination, item> items;
    std::vector<combination> unstarted;
    std::size_t bytes = 0;
  };

  void unqueue(book& orders);
  void start(segment_key segment);
  void queue(const composite_key& key, item& wanted, const shelf::composer_ptr& composer);
  void answer(const composite_key& key, const shared_bytes& bytes);
  void send(const composite_key& key, const shared_bytes& bytes, std::span<const node_id> customers);
  void excuse(node_id customer);
  void send_refusals();
  void pulse();
  void forget_old();

  net::transport& peers_;
  node_id self_;
  shelf& shelf_;
  workshop::result_handler for_self_;
  workshop workshop_;
  std::map<segment_key, book> books_;
  std::size_t kept_bytes_ = 0;
  /// How many segments in a row each combination has been refused for. Each raises its worth.
  absl::flat_hash_map<std::pair<match_id, combination>, std::uint32_t> starved_;
  std::map<std::pair<node_id, segment_key>, wire::control> refusals_;
  base::timer refusal_timer_;
  base::timer pulse_timer_;
};

}  // namespace touchline::assembly
