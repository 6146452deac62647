#include "model/bit_rates.h"

#include <algorithm>

namespace touchline::model {
namespace {

std::uint64_t sustained_bits_per_s(const bit_rates& rates, std::uint64_t peak) {
  return rates.latest() == 0 ? peak : std::max(rates.sustained(), std::min(rates.latest(), rates.previous()));
}

}  // namespace

bit_rates with_segment(const bit_rates& before, std::uint64_t peak, std::uint64_t bits_per_s) {
  bit_rates rates;
  rates.set_latest(bits_per_s);
  rates.set_previous(before.latest());
  rates.set_sustained(sustained_bits_per_s(before, peak));
  return rates;
}

std::uint64_t planned_bits_per_s(const track& one) {
  // Before kick-off a match may have shown only a still picture.
  constexpr double least_bits_a_pixel = 0.04;
  const auto assumed = static_cast<std::uint64_t>(least_bits_a_pixel * one.width() * one.height() *
                                                  one.frames_per_1000_s() / 1000);
  return std::max(sustained_bits_per_s(one.rates(), one.peak_bits_per_s()),
                  one.stated_peak_bits_per_s() != 0 ? one.stated_peak_bits_per_s() : assumed);
}

}  // namespace touchline::model
