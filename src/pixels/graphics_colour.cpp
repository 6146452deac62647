#include "pixels/graphics_colour.h"

#include <array>
#include <cmath>
#include <numeric>

namespace touchline::pixels {
namespace {

using triple = std::array<double, 3>;

constexpr double white_nits = 203;
constexpr triple bt709_weights{0.2126, 0.7152, 0.0722};
constexpr triple bt2020_weights{0.2627, 0.6780, 0.0593};

double dot(const triple& a, const triple& b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
}

template <class Curve>
triple each_of(const triple& values, const Curve& curve) {
  return {curve(values[0]), curve(values[1]), curve(values[2])};
}

/// In cd/m², by BT.1886 and BT.2087.
triple bt2020_light(const triple& signal) {
  const triple light = each_of(signal, [](double value) { return white_nits * std::pow(value, 2.4); });
  return {dot(light, {0.6274, 0.3293, 0.0433}), dot(light, {0.0691, 0.9195, 0.0114}),
          dot(light, {0.0164, 0.0880, 0.8956})};
}

/// BT.2100, table 4.
triple pq_signal(const triple& light) {
  return each_of(light, [](double nits) {
    const double power = std::pow(nits / 10'000, 2610.0 / 16'384);
    return std::pow(((3424 + (2413 * 32 * power)) / 4096) / (1 + (2392.0 / 128 * power)), 2523.0 / 32);
  });
}

/// BT.2100, table 5, for a display of 1,000 cd/m².
triple hlg_signal(const triple& light) {
  constexpr double peak_nits = 1000;
  constexpr double gamma = 1.2;
  const double luminance = dot(light, bt2020_weights) / peak_nits;
  const double gain = luminance > 0 ? std::pow(luminance, (1 - gamma) / gamma) / peak_nits : 0;
  return each_of(light, [gain](double nits) {
    const double scene = nits * gain;
    return scene <= 1.0 / 12 ? std::sqrt(3 * scene)
                             : (0.17883277 * std::log((12 * scene) - 0.28466892)) + 0.55991073;
  });
}

}  // namespace

ycbcr convert_colour(std::uint32_t pixel, const media::signal_type& to) {
  triple signal{(pixel >> 16 & 0xff) / 255.0, (pixel >> 8 & 0xff) / 255.0, (pixel & 0xff) / 255.0};
  if (to.is_hdr()) {
    signal = to.is_pq() ? pq_signal(bt2020_light(signal)) : hlg_signal(bt2020_light(signal));
  }
  const triple& weights = to.is_hdr() ? bt2020_weights : bt709_weights;
  const double luma = dot(signal, weights);
  return {16 + (219 * luma), 128 + (112 * (signal[2] - luma) / (1 - weights[2])),
          128 + (112 * (signal[0] - luma) / (1 - weights[0]))};
}

}  // namespace touchline::pixels
