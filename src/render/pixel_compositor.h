// Puts the overlay into the picture, as bands spliced below the untouched base, and in front of it as timed
// metadata. A band depends on one or two of a viewer's choices, never on all three.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "feed/follower.h"
#include "pixels/band_cache.h"
#include "render/compositor.h"
#include "util/scheduler.h"

namespace touchline::render {

class pixel_compositor final : public compositor {
 public:
  pixel_compositor(util::scheduler& clock, feed::follower& feed)
      : clock_(clock), feed_(feed), expiry_timer_(clock) {}

  /// Loads the painter and its fonts, which the first segment should not have to wait for. Any thread will
  /// do.
  static void warm_up();

  /// Gets the initialisation segment and the logos. Video waits for one attempt at each logo, and no more.
  void load(const model::match_info& match, const model::seal& sealed,
            const std::function<void()>& done) override;
  std::shared_ptr<const prepared_source> prepare(const source_key& key, const model::match_info& match,
                                                 const model::seal& sealed, shared_bytes base) override;
  [[nodiscard]] bool splices(const model::match_info& /*match*/) const override { return true; }

 private:
  struct blob {
    shared_bytes bytes;
    millis wanted_ms = 0;
    bool failed = false;
  };

  void fetch(const std::string& hash, std::function<void()> done);
  [[nodiscard]] shared_bytes bytes_of(const std::string& hash) const;

  util::scheduler& clock_;
  feed::follower& feed_;
  absl::flat_hash_map<std::string, blob> blobs_;  // by hash
  std::shared_ptr<pixels::band_cache> bands_ = std::make_shared<pixels::band_cache>();
  util::timer expiry_timer_;
};

}  // namespace touchline::render
