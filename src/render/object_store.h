// The cache's table: sources, their objects, and the bytes that both hold. It evicts by age and by bytes,
// and never what somebody is waiting for.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

#include "render/front_messages.h"
#include "render/render_scheduler.h"

namespace touchline::render {

/// A front's interest in an object. One that has given it up is still sent it, for its later viewers.
struct claim {
  front_id front = 0;
  bool waits = true;
  std::uint32_t viewers = 0;
};

struct object {
  buffer_chain body;  // empty until it is ready, and without its source's tail
  deadline due;       // unset until its source has arrived

  // Who waits for it.
  absl::InlinedVector<claim, 2> claims;
  absl::InlinedVector<node_id, 4> peers;
  std::uint32_t viewers = 0;  // of all the claims
  std::uint32_t peer_viewers = 0;
  bool peer_viewers_wait = false;

  // Where it is coming from. A hedged object comes from both.
  std::optional<node_id> upstream;
  std::uint32_t viewers_reported = 0;  // to the upstream, or to the scheduler
  millis requested_ms = 0;             // on the clock that leaves out stalls
  bool render_here = false;
  std::optional<render_scheduler::rank> job;

  std::uint8_t parts_queued = 0;  // of its segment, while that is open
  bool needs_routing = false;

  [[nodiscard]] bool awaited_here() const { return std::ranges::any_of(claims, &claim::waits); }
  [[nodiscard]] bool awaited() const { return awaited_here() || !peers.empty(); }
};

/// Of the objects that this machine's viewers were waiting for when their source arrived.
struct burst_progress {
  millis began_ms = 0;  // on the clock that leaves out stalls
  std::uint32_t objects = 0;
  std::uint32_t finished = 0;
  std::optional<millis> median_ms;  // until half of them had come

  void finish_one(millis running_ms) {
    if (!median_ms && objects > 0 && 2 * ++finished >= objects) {
      median_ms = running_ms - began_ms;
    }
  }
};

struct source {
  enum class state : std::uint8_t { expected, preparing, prepared, unavailable };

  state now = state::expected;
  bool has_no_slate = false;  // which is why it is unavailable
  std::shared_ptr<const prepared_source> prepared;
  boost::unordered_flat_map<combination, object, unseeded_hash> objects;
  std::vector<combination> unrouted;
  std::vector<front_id> fronts;  // that have asked for it
  bool open = false;             // somebody may be waiting for one of its objects
  burst_progress burst;
  millis used_ms = 0;
  std::size_t bytes = 0;

  [[nodiscard]] bool arrived() const { return now != state::expected; }
};

class object_store {
 public:
  /// Hears of each source that goes, or that loses its finished objects.
  using eviction_handler = std::function<void(const source_key&, const source&)>;

  object_store(util::scheduler& clock, const feed::follower& feed, eviction_handler on_evicted);

  /// Makes it if need be. Its address lasts until the loop's next turn, at least.
  source& use(const source_key& key);
  source* find(const source_key& key);
  object* find(const object_key& key);
  std::map<source_key, source>& sources() { return sources_; }

  /// Counts bytes that the source now holds.
  void charge(source& holder, std::size_t bytes);

 private:
  void evict();
  [[nodiscard]] bool expired(const source_key& key, const source& held) const;

  util::scheduler& clock_;
  const feed::follower& feed_;
  eviction_handler on_evicted_;
  std::map<source_key, source> sources_;
  std::size_t bytes_ = 0;
  util::timer age_timer_;
  util::timer size_timer_;
  prometheus::Gauge& bytes_gauge_ =
      util::gauge("touchline_cache_bytes", "Memory held by composites and their sources.");
};

std::size_t size_of(const buffer_chain& chain);

}  // namespace touchline::render
