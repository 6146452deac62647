#include "publishing/pitch_picture.h"

#include <algorithm>
#include <cmath>

namespace touchline::publishing {
namespace {

struct yuv {
  double y = 0;
  double u = 0;
  double v = 0;
};

constexpr yuv dark_grass{84, 112, 100};
constexpr yuv light_grass{92, 112, 100};
constexpr yuv chalk{190, 112, 100};
constexpr yuv ball_white{250, 128, 128};
constexpr yuv home_red{125, 100, 215};
constexpr yuv away_blue{150, 185, 80};

constexpr int luma_bytes = picture_width * picture_height;
constexpr int stripe_pixels = 32;  // whole macroblocks, which cost the encoder almost nothing
constexpr point centre_pixel(picture_width / 2.0, picture_height / 2.0);

void blend(char& sample, double toward, double share) {
  const double now = static_cast<unsigned char>(sample);
  sample = static_cast<char>(std::lround(now + (toward - now) * share));
}

void paint(std::string& frame, int column, int row, const yuv& colour, double coverage) {
  coverage = std::clamp(coverage, 0.0, 1.0);
  blend(frame[row * picture_width + column], colour.y, coverage);
  if (column % 2 == 0 && row % 2 == 0) {
    const int chroma = luma_bytes + row / 2 * (picture_width / 2) + column / 2;
    blend(frame[chroma], colour.u, coverage);
    blend(frame[chroma + luma_bytes / 4], colour.v, coverage);
  }
}

/// How far a point is from the outline of a box, which is given by its centre and one corner's offset.
double from_box(point at, point centre, point corner) {
  const point offset = at - centre;
  return std::abs(std::max(std::abs(offset.real()) - corner.real(), std::abs(offset.imag()) - corner.imag()));
}

/// In metres. The markings are the same in every quarter of the pitch.
double from_markings(point at) {
  constexpr double circle_m = 9.15;
  constexpr double penalty_area_m = 16.5;
  at = {std::abs(at.real()), std::abs(at.imag())};
  const auto area = [at](double depth_m, double half_span_m) {
    return from_box(at, {half_length_m - depth_m / 2, 0}, {std::abs(depth_m) / 2, half_span_m});
  };
  const double from_spot = std::abs(at - point(half_length_m - 11, 0));
  const double from_arc =
      at.real() < half_length_m - penalty_area_m ? std::abs(from_spot - circle_m) : from_spot;
  return std::min({area(half_length_m, half_width_m), area(penalty_area_m, 20.16), area(5.5, 9.16),
                   area(-2, 3.66), std::abs(std::abs(at) - circle_m), from_arc});
}

std::string empty_pitch() {
  std::string frame(luma_bytes * 3 / 2, '\0');
  for (int row = 0; row < picture_height; ++row) {
    for (int column = 0; column < picture_width; ++column) {
      paint(frame, column, row, column / stripe_pixels % 2 == 0 ? dark_grass : light_grass, 1);
      const point at = (point(column, row) - centre_pixel) / pixels_a_metre;
      paint(frame, column, row, chalk, 1.1 - from_markings(at) * pixels_a_metre);
    }
  }
  return frame;
}

/// It snaps to whole pixels, so that the encoder sees the same shape move.
void draw_disc(std::string& frame, point at, double radius_pixels, const yuv& colour) {
  const point pixel = centre_pixel + at * pixels_a_metre;
  const auto column = static_cast<int>(std::lround(pixel.real()));
  const auto row = static_cast<int>(std::lround(pixel.imag()));
  const int reach = static_cast<int>(radius_pixels) + 1;
  for (int y = std::max(row - reach, 0); y <= std::min(row + reach, picture_height - 1); ++y) {
    for (int x = std::max(column - reach, 0); x <= std::min(column + reach, picture_width - 1); ++x) {
      paint(frame, x, y, colour, radius_pixels + 0.5 - std::hypot(x - column, y - row));
    }
  }
}

}  // namespace

void draw_play(const play_simulation& pitch, std::string& frame) {
  static const std::string background = empty_pitch();
  frame = background;
  for (std::size_t player = 0; player < players_in_all; ++player) {
    draw_disc(frame, pitch.position(player), 4.5, is_home(player) ? home_red : away_blue);
  }
  draw_disc(frame, pitch.ball(), 3.2, ball_white);
}

}  // namespace touchline::publishing
