#include "publishing/pitch_picture.h"

#include <algorithm>
#include <cmath>

namespace touchline::publishing {
namespace {

constexpr yuv dark_grass{84, 112, 100};
constexpr yuv light_grass{92, 112, 100};
constexpr yuv chalk{190, 112, 100};
constexpr yuv ball_white{250, 128, 128};
constexpr yuv home_red{125, 100, 215};
constexpr yuv away_blue{150, 185, 80};

constexpr int stripe_pixels = 32;  // whole macroblocks, which cost the encoder almost nothing

void blend(char& sample, double toward, double share) {
  const double now = static_cast<unsigned char>(sample);
  sample = static_cast<char>(std::lround(now + (toward - now) * share));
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

}  // namespace

pitch_picture::pitch_picture(int scale) : scale_(scale), frame_(width() * height() * 3 / 2, '\0') {
  for (int row = 0; row < height(); ++row) {
    for (int column = 0; column < width(); ++column) {
      paint(column, row, column / (stripe_pixels * scale) % 2 == 0 ? dark_grass : light_grass, 1);
      const point at = (point(column, row) - centre_pixel()) / pixels_a_metre();
      paint(column, row, chalk, 0.6 + (0.5 * scale) - (from_markings(at) * pixels_a_metre()));
    }
  }
  empty_pitch_ = frame_;
}

const std::string& pitch_picture::draw(const play_simulation& pitch) {
  frame_ = empty_pitch_;
  for (std::size_t player = 0; player < players_in_all; ++player) {
    draw_disc(pitch.position(player), 4.5 * scale_, is_home(player) ? home_red : away_blue);
  }
  draw_disc(pitch.ball(), 3.2 * scale_, ball_white);
  return frame_;
}

void pitch_picture::paint(int column, int row, const yuv& colour, double coverage) {
  coverage = std::clamp(coverage, 0.0, 1.0);
  blend(frame_[row * width() + column], colour.y, coverage);
  if (column % 2 == 0 && row % 2 == 0) {
    const int luma_bytes = width() * height();
    const int chroma = luma_bytes + row / 2 * (width() / 2) + column / 2;
    blend(frame_[chroma], colour.u, coverage);
    blend(frame_[chroma + luma_bytes / 4], colour.v, coverage);
  }
}

/// It snaps to whole pixels, so that the encoder sees the same shape move.
void pitch_picture::draw_disc(point at, double radius_pixels, const yuv& colour) {
  const point pixel = centre_pixel() + std::conj(at) * pixels_a_metre();  // y runs up, and rows down
  const auto column = static_cast<int>(std::lround(pixel.real()));
  const auto row = static_cast<int>(std::lround(pixel.imag()));
  const int reach = static_cast<int>(radius_pixels) + 1;
  for (int y = std::max(row - reach, 0); y <= std::min(row + reach, height() - 1); ++y) {
    for (int x = std::max(column - reach, 0); x <= std::min(column + reach, width() - 1); ++x) {
      paint(x, y, colour, radius_pixels + 0.5 - std::hypot(x - column, y - row));
    }
  }
}

}  // namespace touchline::publishing
