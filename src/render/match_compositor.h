// Hands each track to the compositor that its match names, or to that of metadata if it cannot take bands.
#pragma once

#include "model/tracks.h"
#include "render/metadata_compositor.h"
#include "render/pixel_compositor.h"
#include "render/render_scheduler.h"

namespace touchline::render {

class match_compositor final : public compositor {
 public:
  match_compositor(util::scheduler& clock, feed::follower& feed, executor run)
      : pixels_(clock, feed, std::move(run)) {}

  [[nodiscard]] const painter_check& painter() const { return pixels_.painter(); }

  void load(const model::match_info& match, const model::seal& sealed,
            const std::function<void()>& done) override {
    of(match, sealed).load(match, sealed, done);
  }
  std::shared_ptr<const prepared_source> prepare(const source_key& key, const model::match_info& match,
                                                 const model::seal& sealed, shared_bytes base) override {
    return of(match, sealed).prepare(key, match, sealed, std::move(base));
  }
  [[nodiscard]] bool splices(const model::match_info& match) const override {
    return match.choices().pixels();
  }

 private:
  compositor& of(const model::match_info& match, const model::seal& sealed) {
    return model::has_bands(match.choices(), sealed, 0) ? static_cast<compositor&>(pixels_) : metadata_;
  }

  metadata_compositor metadata_;
  pixel_compositor pixels_;
};

}  // namespace touchline::render
