// The segments being worked on: each one's composer and plain bytes, and how long its viewers can wait.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "feed/follower.h"
#include "model/types.h"
#include "overlay/compositor.h"
#include "render/keys.h"
#include "util/scheduler.h"

namespace touchline::render {

class source_cache {
 public:
  using composer_ptr = std::shared_ptr<const overlay::compositor>;

  source_cache(util::scheduler& clock, feed::follower& feed) : clock_(clock), feed_(feed) {}

  /// Notes the match's newest segment. True if it is one not seen before.
  bool note(const feed::match& match);

  /// Null for a match that this node does not know.
  [[nodiscard]] const feed::match* match(match_id id) const { return feed_.find(id); }
  [[nodiscard]] bool exists(segment_key segment) const;
  /// How many segments of its match have come after it. It must exist.
  [[nodiscard]] segment_number behind(segment_key segment) const;
  /// It is not the newest and never will be again, or it can no longer come.
  [[nodiscard]] bool past(segment_key segment, segment_number by) const;

  /// When the site got it, on this machine's monotonic clock. Its match must be known.
  [[nodiscard]] std::optional<millis> arrived_ms(segment_key segment) const;
  /// It came together with a neighbour, and can still reach its viewers within the promise.
  [[nodiscard]] bool in_backlog(segment_key segment) const;
  /// When whoever asks for this segment now must be given the plain one instead. It must exist.
  [[nodiscard]] millis plain_at_ms(segment_key segment) const;

  /// Null if the base cannot be had. `done` may run before these return.
  void composer(segment_key segment, std::function<void(composer_ptr)> done);
  void plain(segment_key segment, std::function<void(shared_bytes)> done);

 private:
  struct newest_segment {
    segment_number next = 0;
    millis arrived_ms = 0;  // monotonic
  };
  struct prepared {
    composer_ptr composer;
    shared_bytes plain;
    millis used_ms = 0;
  };

  composer_ptr keep(segment_key segment, const model::seal& sealed, shared_bytes base);

  util::scheduler& clock_;
  feed::follower& feed_;
  absl::flat_hash_map<match_id, newest_segment> newest_;
  std::map<segment_key, prepared> prepared_;
};

}  // namespace touchline::render
