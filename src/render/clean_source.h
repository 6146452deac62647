// One segment of a rendition's clean base. Nothing is drawn on it, so only its descriptor is the viewer's
// own.
#pragma once

#include "overlay/compositor.h"
#include "overlay/descriptors.h"
#include "render/compositor.h"

namespace touchline::render {

class clean_source final : public prepared_source {
 public:
  clean_source(const model::match_info& match, const model::seal& sealed, shared_bytes base, int part)
      : sealed_(sealed), descriptors_(match, sealed), base_(std::move(base)), part_(part) {}

  [[nodiscard]] buffer_chain render(combination variant) const override {
    return with(descriptors_.of(variant));
  }
  [[nodiscard]] buffer_chain plain() const override {
    return with(descriptors_.plain(picture_choice::clean));
  }
  [[nodiscard]] bool only_joins(combination /*variant*/) const override { return true; }

 private:
  [[nodiscard]] buffer_chain with(const std::string& descriptor) const {
    return {share(overlay::overlay_box(sealed_, descriptor, part_)), base_};
  }

  model::seal sealed_;
  overlay::descriptors descriptors_;
  shared_bytes base_;
  int part_;
};

}  // namespace touchline::render
