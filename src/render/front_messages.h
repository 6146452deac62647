// What passes between a viewer loop's front (object_front.h) and the machine's cache (render_cache.h). Each
// side posts at most one of these a turn, and nothing in them changes once they are posted.
#pragma once

#include <map>
#include <vector>

#include "render/compositor.h"

namespace touchline::render {

/// The number of the front's loop.
using front_id = std::uint32_t;

struct front_wants {
  struct object {
    combination variant;
    std::uint32_t viewers = 0;  // all who wait for it there within their quota
    millis requested_ms = 0;    // by the first of them
    bool given_up = false;      // they have had the plain segment instead
  };

  struct source {
    bool lacking = false;  // so the front is to be sent it
    std::vector<object> objects;
  };

  front_id from = 0;
  std::map<source_key, source> sources;
  bool overloaded = false;  // as delivery_sink says
};

struct front_news {
  struct source {
    source_key key;
    std::shared_ptr<const prepared_source> prepared;  // null if it cannot be had
    bool spliced = false;                             // see compositor::splices()
    bool has_no_slate = false;                        // which is why it cannot be had
  };
  struct object {
    object_key key;
    /// Without its source's tail. If it is empty, the front joins the object itself or sends plain.
    buffer_chain body;
  };

  /// They are applied in this order.
  std::vector<source_key> evicted;
  std::vector<source> sources;
  std::vector<object> objects;
  double slowdown = 1;  // of this machine's compositing
};

}  // namespace touchline::render
