// The asking side: turns held requests into orders, and hands each composite to all who wait for it.
//
// Whoever waits for a segment that exists is answered by its deadline: with the composite, else plain.
// Demand is ordered ahead, so nothing but the result crosses the site once the base has arrived.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "model/types.h"
#include "render/peer_health.h"
#include "render/render_server.h"

namespace touchline::render {

/// The caller's name for one held request.
using waiter = std::uint64_t;

struct delivery {
  absl::InlinedVector<waiter, 2> waiters;
  combination choice;
  shared_bytes bytes;  // null if not even the base could be had
  bool plain = false;
};

class delivery_sink {
 public:
  virtual ~delivery_sink() = default;
  [[nodiscard]] virtual bool waiting(waiter who) const = 0;
  /// Must not call the assembler before it returns.
  virtual void deliver(delivery ready) = 0;
};

struct render_context {
  util::scheduler& clock;
  rpc::transport& peers;
  cluster::map_view& view;
  cluster::gossip& gossip;
  feed::follower& feed;
  offload run;
  std::uint32_t threads = 1;
  double cores = threads;  // its share of the host's, which is less where edges outnumber them
};

class render_cache {
 public:
  render_cache(const render_context& around, delivery_sink& viewers);

  /// True if nobody here had asked for this composite, so that the waiter is the cause of work.
  /// A `greedy` waiter's composite is made only when there is time to spare.
  bool want(const composite_key& key, waiter who, bool greedy);
  /// The segment must exist.
  void want_plain(const composite_key& key, waiter who);
  /// True if the match has a new segment.
  bool match_changed(const feed::match& match);

  /// Composites that were ordered ahead of the newest segment are still to come.
  [[nodiscard]] bool in_burst() const { return burst_needs_ > 0; }
  [[nodiscard]] const source_cache& segments() const { return shelf_; }
  /// Nothing for a match that is not known here.
  [[nodiscard]] std::optional<node_id> maker_of(match_id match, combination choice) const;
  /// A write serves a viewer far sooner than a rare composite does, so a lone thread waits for writes.
  void give_way(bool to_writes) { maker_.bench().give_way(to_writes); }
  millis take_compose_ms() { return maker_.bench().take_busy_ms(); }
  /// Distinct combinations that were waited for when the newest segment came.
  [[nodiscard]] std::uint32_t combinations() const { return combinations_; }

 private:
  struct need {
    absl::InlinedVector<waiter, 2> waiters;
    std::uint32_t viewers = 0;  // waiters who are not greedy
    std::uint32_t told = 0;     // of those, how many the maker knows of
    std::optional<node_id> ordered_from;
    bool listed = false;  // in `unordered`
    bool in_burst = false;
    millis ordered_ms = 0;
    millis plain_at_ms = 0;  // 0 until the segment exists
    bool settled = false;    // `bytes` is the answer, or plain if that is null
    shared_bytes bytes;
  };
  struct demand {
    absl::flat_hash_map<combination, need> needs;
    std::vector<combination> unordered;
  };

  void on_control(node_id from, const wire::control& message);
  [[nodiscard]] double own_stretch() const;
  void refused_by_mate(const composite_key& key);
  /// From that maker, or else from whichever is now the combination's.
  void order_again(demand& segment, combination choice, need& wanted, std::optional<node_id> from);
  void settle(const composite_key& key, const shared_bytes& bytes);
  void deliver_plain(segment_key segment, delivery to);
  void list(demand& segment, combination choice, need& wanted, bool exists);
  void place_orders();
  void review();
  /// Returns how long a maker may be silent.
  millis note_own_hiccups(millis now_ms);
  bool must_order_again(const need& wanted, millis silent_since_ms,
                        absl::flat_hash_map<node_id, bool>& usable);
  [[nodiscard]] bool worth_taking_back(const need& wanted, millis now_ms, millis patience_ms) const;

  util::scheduler& clock_;
  rpc::transport& peers_;
  node_id self_;
  double threads_a_core_;
  delivery_sink& viewers_;
  source_cache shelf_;
  peer_health makers_;
  render_server maker_;
  std::map<segment_key, demand> demands_;
  std::uint32_t combinations_ = 0;
  std::uint32_t burst_needs_ = 0;
  util::timer order_timer_;
  bool ordering_now_ = false;
  util::timer review_timer_;
  millis reviewed_ms_ = 0;
  millis worked_ms_ = 0;  // the last review that found this machine compositing
  millis listening_since_ms_ = 0;
  double worst_hiccup_ms_ = 0;
};

}  // namespace touchline::render
