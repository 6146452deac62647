// The items that are neither text nor a logo.
#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>

#include "painter/items.h"

namespace touchline::painter {
namespace {

using nlohmann::json;

constexpr colour white{1, 1, 1};
constexpr colour near_black{0.04, 0.06, 0.1};
constexpr colour grass{0.07, 0.27, 0.17};
constexpr colour chalk{0.45, 0.65, 0.52};
constexpr double ball_width = 20;
constexpr double pitch_length_m = 105;
constexpr double pitch_width_m = 68;
constexpr double pitch_aspect = pitch_length_m / pitch_width_m;
constexpr double pitch_share_of_height = 0.94;

class graphic final : public item {
 public:
  graphic(double width, bool grows, std::function<void(const rectangle&)> draw)
      : width_(width), grows_(grows), draw_(std::move(draw)) {}

  [[nodiscard]] double width() const override { return width_; }
  [[nodiscard]] bool grows() const override { return grows_; }
  void draw(const rectangle& slot) override { draw_(slot); }

 private:
  double width_;
  bool grows_;
  std::function<void(const rectangle&)> draw_;
};

/// A team in navy must still show on a navy panel.
void fill_visibly(const band_context& band, rectangle box, const colour& paint, double radius) {
  constexpr double min_contrast = 1.6;
  if (paint.contrast_with(band.background) < min_contrast) {
    band.target.fill(box, band.background.ink(), radius);
    box = box.inset(std::max(1.0, std::round(band.job.scale)));
  }
  band.target.fill(box, paint, radius);
}

void draw_shape(const band_context& band, const json& shape, const rectangle& slot) {
  const double scale = band.job.scale;
  fill_visibly(band, slot.centred(slot.width, shape.at("height").get<double>() * scale),
               colour::parse(shape.at("colour")), shape.at("radius").get<double>() * scale);
}

void draw_ball(const band_context& band, const json& /*ball*/, const rectangle& slot) {
  const double radius = slot.width / 2;
  const double x = slot.x + radius;
  const double y = slot.y + (slot.height / 2);
  band.target.disc(x, y, radius, white);
  band.target.disc(x, y, radius * 0.3, near_black);
  for (int patch = 0; patch < 5; ++patch) {
    const double angle = patch * 2 * std::numbers::pi / 5;
    band.target.disc(x + (radius * 0.76 * std::sin(angle)), y - (radius * 0.76 * std::cos(angle)),
                     radius * 0.2, near_black);
  }
}

void draw_cross(const band_context& band, const json& cross, const rectangle& slot) {
  const rectangle box = slot.centred(slot.width, slot.width).inset(band.job.scale);
  cairo_t* context = band.target.context();
  cairo_move_to(context, box.x, box.y);
  cairo_rel_line_to(context, box.width, box.height);
  cairo_move_to(context, box.x + box.width, box.y);
  cairo_rel_line_to(context, -box.width, box.height);
  band.target.use(colour::parse(cross.at("colour")));
  cairo_set_line_width(context, 4 * band.job.scale);
  cairo_stroke(context);
}

void draw_bar(const band_context& band, const json& bar, const rectangle& slot) {
  const double gap = std::round(4 * band.job.scale);
  const rectangle whole = slot.centred(slot.width, 16 * band.job.scale);
  const double first = std::round((whole.width - (3 * gap)) * bar.at("share").get<double>()) + gap;
  fill_visibly(band, {whole.x, whole.y, first, whole.height}, colour::parse(bar.at("colours").at(0)), gap);
  fill_visibly(band, {whole.x + first + gap, whole.y, whole.width - first - gap, whole.height},
               colour::parse(bar.at("colours").at(1)), gap);
}

void draw_markings(const band_context& band, const rectangle& pitch) {
  cairo_t* context = band.target.context();
  cairo_save(context);
  cairo_translate(context, pitch.x + (pitch.width / 2), pitch.y + (pitch.height / 2));
  cairo_scale(context, pitch.width / pitch_length_m, pitch.height / pitch_width_m);
  cairo_arc(context, 0, 0, 9.15, 0, 2 * std::numbers::pi);
  for (const double end : {-1, 1}) {
    cairo_rectangle(context, 0, -pitch_width_m / 2, end * pitch_length_m / 2, pitch_width_m);
    cairo_rectangle(context, end * pitch_length_m / 2, -20.16, -end * 16.5, 40.32);
  }
  cairo_restore(context);
  band.target.use(chalk);
  cairo_set_line_width(context, band.job.scale);
  cairo_stroke(context);
}

void draw_pitch(const band_context& band, const json& radar, const rectangle& slot) {
  const rectangle pitch = slot.centred(slot.width, slot.width / pitch_aspect);
  band.target.fill(pitch, grass);
  draw_markings(band, pitch);
  for (const json& mark : radar.at("marks")) {
    const double along = std::clamp((mark.at("at").at(0).get<double>() / pitch_length_m) + 0.5, 0.0, 1.0);
    const double across = std::clamp(0.5 - (mark.at("at").at(1).get<double>() / pitch_width_m), 0.0, 1.0);
    const double x = pitch.x + (along * pitch.width);
    const double y = pitch.y + (across * pitch.height);
    const double radius = mark.at("radius").get<double>() * band.job.scale;
    const colour paint = colour::parse(mark.at("colour"));
    if (paint.contrast_with(grass) < min_text_contrast) {
      band.target.disc(x, y, radius + (band.job.scale / 2), white);
    }
    band.target.disc(x, y, radius, paint);
  }
}

}  // namespace

std::unique_ptr<item> make_graphic(const band_context& band, const json& content) {
  const auto make = [&](double width, bool grows, auto draw) {
    return std::make_unique<graphic>(
        width, grows, [&band, &content, draw](const rectangle& slot) { draw(band, content, slot); });
  };
  const json& kind = content.at("kind");
  if (kind == "shape") {
    return make(content.at("width").get<double>() * band.job.scale, false, draw_shape);
  }
  if (kind == "cross") {
    return make(content.at("width").get<double>() * band.job.scale, false, draw_cross);
  }
  if (kind == "ball") {
    return make(ball_width * band.job.scale, false, draw_ball);
  }
  if (kind == "bar") {
    return make(band.job.place.width / 4.0, true, draw_bar);
  }
  if (kind == "pitch") {
    const double width = band.job.place.height * pitch_share_of_height * pitch_aspect;
    return make(width, false, draw_pitch);
  }
  return make(0, true, [](const auto&...) {});
}

}  // namespace touchline::painter
