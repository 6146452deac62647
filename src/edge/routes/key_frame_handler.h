// The frames of I-frame playlists, which players show while a viewer seeks. Each is cut from the plain
// segment, or from the slate for a viewer who is blacked out, and earns no receipt.
#pragma once

#include <deque>

#include "edge/delivery/spare_queue.h"
#include "edge/edge_context.h"
#include "render/object_front.h"

namespace touchline::edge {

class key_frame_handler {
 public:
  key_frame_handler(const edge_context& edge, render::object_front& cache, spare_queue& spare)
      : edge_(edge), cache_(cache), spare_(spare) {}

  void get(const session_request& request, std::uint64_t number);

 private:
  void send(const http::response_handle& reply, const shared_bytes& frame);
  /// Null if there is none.
  shared_bytes cut(const render::source_key& key, const render::buffer_chain& segment);

  edge_context edge_;
  render::object_front& cache_;
  spare_queue& spare_;
  std::deque<std::pair<render::source_key, shared_bytes>> recent_;  // oldest first
};

}  // namespace touchline::edge
