// Segment requests that have not been answered, and the moment at which each must be.
// A request's name stops working when it is released, so a list of names never needs cleaning.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <vector>

#include "edge/viewer_table.h"
#include "feed/follower.h"
#include "http/http_server.h"
#include "model/types.h"
#include "render/render_cache.h"
#include "util/prefetch.h"
#include "util/scheduler.h"

namespace touchline::edge {

struct held_request {
  http::response_handle reply;
  viewer_slot* viewer = nullptr;
  const feed::match* match = nullptr;
  millis due_ms = 0;  // set by hold()
  segment_number number = 0;
  combination asked_for;
  bool has_wait = false;
  bool early = false;     // it came before the segment did
  std::uint8_t hops = 0;  // times that machines have sent it on for want of a lease
};

class held_requests {
 public:
  using name = render::waiter;
  /// Never live.
  static constexpr name none = 0;

  /// While `busy`, expiry waits a little: a segment that is ready is a better use of a write than a 204.
  held_requests(util::scheduler& clock, std::function<bool()> busy, std::function<void(name)> on_expiry)
      : clock_(clock), busy_(std::move(busy)), on_expiry_(std::move(on_expiry)), timer_(clock) {}

  /// `for_ms` is negative for a request that was read after it was due.
  name hold(const held_request& request, millis for_ms);
  /// Null once it has been released.
  held_request* find(name request) { return live(request) ? &slots_[index_of(request)].request : nullptr; }
  [[nodiscard]] bool live(name request) const {
    return request != none && index_of(request) < slots_.size() &&
           slots_[index_of(request)].current == request;
  }
  void prefetch(name request) const { util::prefetch(slots_[index_of(request)]); }
  void release(name request);

  [[nodiscard]] bool empty() const { return spare_.size() == slots_.size(); }
  [[nodiscard]] std::vector<name> all() const;

 private:
  struct alignas(64) slot {
    held_request request;
    name current = none;  // while it is spare
  };

  static std::uint32_t index_of(name request) { return static_cast<std::uint32_t>(request); }
  void arm();
  void expire();

  util::scheduler& clock_;
  std::function<bool()> busy_;
  std::function<void(name)> on_expiry_;
  std::deque<slot> slots_;
  std::vector<std::uint32_t> spare_;
  std::uint32_t serial_ = 0;
  absl::btree_map<millis, std::vector<name>> due_;
  util::timer timer_;
};

}  // namespace touchline::edge
