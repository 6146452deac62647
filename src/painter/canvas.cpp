#include "painter/canvas.h"

#include <pango/pango.h>

#include <algorithm>
#include <cmath>
#include <numbers>

namespace touchline::painter {
namespace {

constexpr double quarter_turn = std::numbers::pi / 2;

double luminance(const colour& paint) {
  const auto linear = [](double value) { return std::pow(value, 2.2); };
  return (0.2126 * linear(paint.red)) + (0.7152 * linear(paint.green)) + (0.0722 * linear(paint.blue));
}

}  // namespace

colour colour::parse(const std::string& text) {
  PangoColor parsed{};
  pango_color_parse(&parsed, text.c_str());
  return {parsed.red / 65535.0, parsed.green / 65535.0, parsed.blue / 65535.0};
}

double colour::contrast_with(const colour& other) const {
  const auto [darker, lighter] = std::minmax({luminance(*this), luminance(other)});
  return (lighter + 0.05) / (darker + 0.05);
}

colour colour::ink() const {
  constexpr colour white{1, 1, 1};
  return contrast_with(white) >= min_text_contrast ? white : colour{};
}

rectangle rectangle::centred(double new_width, double new_height) const {
  return {std::round(x + ((width - new_width) / 2)), std::round(y + ((height - new_height) / 2)),
          std::round(new_width), std::round(new_height)};
}

canvas::canvas(const pixels::paint_job& job)
    : surface_(cairo_image_surface_create_for_data(
          reinterpret_cast<unsigned char*>(job.pixels.data()), CAIRO_FORMAT_RGB24, job.stride,
          static_cast<int>(job.pixels.size()) / job.stride, job.stride * 4)),
      context_(cairo_create(surface_.get())) {}

void canvas::use(const colour& paint) const {
  cairo_set_source_rgb(context(), paint.red, paint.green, paint.blue);
}

void canvas::fill(const rectangle& box, const colour& paint, double radius) const {
  const rectangle centres = box.inset(std::min({radius, box.width / 2, box.height / 2}));
  radius = centres.x - box.x;
  const double right = centres.x + centres.width;
  const double bottom = centres.y + centres.height;
  cairo_new_path(context());
  cairo_arc(context(), right, bottom, radius, 0, quarter_turn);
  cairo_arc(context(), centres.x, bottom, radius, quarter_turn, 2 * quarter_turn);
  cairo_arc(context(), centres.x, centres.y, radius, 2 * quarter_turn, 3 * quarter_turn);
  cairo_arc(context(), right, centres.y, radius, 3 * quarter_turn, 4 * quarter_turn);
  use(paint);
  cairo_fill(context());
}

void canvas::disc(double x, double y, double radius, const colour& paint) const {
  fill({x - radius, y - radius, 2 * radius, 2 * radius}, paint, radius);
}

}  // namespace touchline::painter
