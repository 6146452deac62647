// Puts the overlay into the picture, as bands spliced below the untouched base, and in front of it as timed
// metadata. A band depends on one or two of a viewer's choices, never on all three.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "feed/follower.h"
#include "pixels/band_cache.h"
#include "render/painter_check.h"
#include "render/pixel_source.h"
#include "render/render_scheduler.h"
#include "util/scheduler.h"

namespace touchline::render {

class pixel_compositor final : public compositor {
 public:
  pixel_compositor(util::scheduler& clock, feed::follower& feed, executor run)
      : clock_(clock), feed_(feed), run_(std::move(run)), expiry_timer_(clock) {}

  [[nodiscard]] const painter_check& painter() const { return painter_; }

  /// Gets the initialisation segment and the logos. Video waits for one attempt at each logo, and no more.
  /// If the score is new, a compositing thread then draws the plain bands, so that the loop never has to.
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

  struct plain_bands {
    held_bands bands;
    bool blank = false;                          // the painter failed, so the next segment tries again
    std::vector<std::function<void()>> waiting;  // while they are being drawn
    millis wanted_ms = 0;
  };

  void forget_unwanted();
  void draw_plain(const std::string& init_hash, const util::json& score, std::function<void()> done);
  void fetch(const std::string& hash, std::function<void()> done);
  /// Null while the painter fails. With no fonts it would draw boxes, and a sponsor would pay for them.
  [[nodiscard]] std::shared_ptr<pixels::band_cache> usable_bands() const {
    return painter_.failure().empty() ? bands_ : nullptr;
  }
  [[nodiscard]] shared_bytes bytes_of(const std::string& hash) const;

  util::scheduler& clock_;
  feed::follower& feed_;
  executor run_;
  painter_check painter_{clock_, feed_, run_};
  absl::flat_hash_map<std::string, blob> blobs_;  // by hash
  /// By the hash of the initialisation segment, which fixes the width, and the content of the score band.
  absl::flat_hash_map<std::pair<std::string, std::string>, plain_bands> plain_;
  std::shared_ptr<pixels::band_cache> bands_ = std::make_shared<pixels::band_cache>();
  util::timer expiry_timer_;
};

}  // namespace touchline::render
