// Those who wait at the cache for a composite, and are no viewers: a CDN's misses.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "render/object_front.h"

namespace touchline::edge {

class object_readers {
 public:
  using callback = std::function<void(const render::buffer_chain&)>;

  /// The waiter is below 2^32, which no util::wait_id is.
  render::waiter add(callback done) {
    waiting_[++last_] = std::move(done);
    return last_;
  }
  [[nodiscard]] bool waiting(render::waiter who) const { return waiting_.contains(who); }

  /// Answers those of its waiters that are readers, and takes them out. Plain is no answer to them.
  void take_from(render::delivery& ready) {
    if (waiting_.empty()) {
      return;
    }
    const auto answered = std::ranges::remove_if(ready.waiters, [&](render::waiter who) {
      const auto reader = waiting_.extract(who);
      if (reader) {
        reader.mapped()(ready.variant ? ready.body : render::buffer_chain{});
      }
      return !reader.empty();
    });
    ready.waiters.erase(answered.begin(), answered.end());
  }

 private:
  absl::flat_hash_map<render::waiter, callback> waiting_;
  std::uint32_t last_ = 0;
};

}  // namespace touchline::edge
