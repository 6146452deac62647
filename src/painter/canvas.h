// Cairo's drawing context, with the few shapes that bands are made of. Lengths are in pixels of the band.
#pragma once

#include <cairo.h>

#include <memory>
#include <string>

#include "pixels/modules.h"

namespace touchline::painter {

template <class Object, auto Release>
struct releaser {
  void operator()(Object* object) const { Release(object); }
};
template <class Object, auto Release>
using owned = std::unique_ptr<Object, releaser<Object, Release>>;

/// WCAG's, for large text.
constexpr double min_text_contrast = 3;

struct colour {
  double red = 0;
  double green = 0;
  double blue = 0;

  /// `#rgb`, `#rrggbb` or a CSS name. Anything else is black.
  static colour parse(const std::string& text);
  /// WCAG's ratio, from 1 to 21.
  [[nodiscard]] double contrast_with(const colour& other) const;
  /// Black or white, whichever reads better on this.
  [[nodiscard]] colour ink() const;
};

struct rectangle {
  double x = 0;
  double y = 0;
  double width = 0;
  double height = 0;

  [[nodiscard]] rectangle inset(double by) const {
    return {x + by, y + by, width - (2 * by), height - (2 * by)};
  }
  /// One of that size with the same centre, on whole pixels so that its edges are sharp.
  [[nodiscard]] rectangle centred(double new_width, double new_height) const;
};

class canvas {
 public:
  explicit canvas(const pixels::paint_job& job);

  [[nodiscard]] cairo_t* context() const { return context_.get(); }
  void use(const colour& paint) const;
  void fill(const rectangle& box, const colour& paint, double radius = 0) const;
  void disc(double x, double y, double radius, const colour& paint) const;

 private:
  owned<cairo_surface_t, cairo_surface_destroy> surface_;
  owned<cairo_t, cairo_destroy> context_;
};

}  // namespace touchline::painter
