// The play seen from above, as raw yuv420p frames for an encoder.
#pragma once

#include <string>

#include "publishing/play_simulation.h"

namespace touchline::publishing {

struct yuv {
  double y = 0;
  double u = 0;
  double v = 0;
};

class pitch_picture {
 public:
  /// 640x360, times `scale`.
  explicit pitch_picture(int scale);

  [[nodiscard]] int width() const { return 640 * scale_; }
  [[nodiscard]] int height() const { return 360 * scale_; }
  /// The pitch, the players and the ball as they stand. It lasts until the next call.
  const std::string& draw(const play_simulation& pitch);

 private:
  [[nodiscard]] point centre_pixel() const { return {width() / 2.0, height() / 2.0}; }
  [[nodiscard]] double pixels_a_metre() const { return 4.8 * scale_; }
  void paint(int column, int row, const yuv& colour, double coverage);
  void draw_disc(point at, double radius_pixels, const yuv& colour);

  int scale_;
  std::string frame_;
  std::string empty_pitch_;
};

}  // namespace touchline::publishing
