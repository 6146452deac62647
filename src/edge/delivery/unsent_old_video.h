// The old video that responses keep in memory until their slow viewers have read it. The caches soon drop it,
// and the server resets connections that pin too much (http/pinned_buffers.h). So old video waits for room
// here, before it is begun.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "model/types.h"
#include "render/compositor.h"

namespace touchline::edge {

class unsent_old_video {
 public:
  explicit unsent_old_video(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  /// A buffer counts once, however many responses share it. A session gets no more once it holds more than is
  /// free, so one that reads nothing leaves half. The last quarter is for sessions that hold none.
  [[nodiscard]] bool has_room_for(const session_id& session, const render::buffer_chain& body) const;
  /// The same bytes, which count until the last piece of what this returns has been dropped.
  [[nodiscard]] render::buffer_chain count(const session_id& session, const render::buffer_chain& body);

 private:
  /// All of an edge's loops share it, and responses can outlive the edge's other parts.
  struct ledger {
    std::mutex lock;
    absl::flat_hash_map<const std::string*, std::uint32_t> responses_by_buffer;
    absl::flat_hash_map<session_id, std::size_t> bytes_by_session;
    std::size_t bytes = 0;
  };
  class entry;

  std::size_t max_bytes_;
  std::shared_ptr<ledger> ledger_ = std::make_shared<ledger>();
};

}  // namespace touchline::edge
