#include "media/h264/cabac.h"

#include <algorithm>
#include <array>
#include <utility>

namespace touchline::media::h264 {
namespace {

/// Table 9-44: the range of the less probable symbol, by context state and by quarter of the whole range.
constexpr std::array<std::array<std::uint8_t, 4>, 63> lps_range{
    {{128, 176, 208, 240}, {128, 167, 197, 227}, {128, 158, 187, 216}, {123, 150, 178, 205},
     {116, 142, 169, 195}, {111, 135, 160, 185}, {105, 128, 152, 175}, {100, 122, 144, 166},
     {95, 116, 137, 158},  {90, 110, 130, 150},  {85, 104, 123, 142},  {81, 99, 117, 135},
     {77, 94, 111, 128},   {73, 89, 105, 122},   {69, 85, 100, 116},   {66, 80, 95, 110},
     {62, 76, 90, 104},    {59, 72, 86, 99},     {56, 69, 81, 94},     {53, 65, 77, 89},
     {51, 62, 73, 85},     {48, 59, 69, 80},     {46, 56, 66, 76},     {43, 53, 63, 72},
     {41, 50, 59, 69},     {39, 48, 56, 65},     {37, 45, 54, 62},     {35, 43, 51, 59},
     {33, 41, 48, 56},     {32, 39, 46, 53},     {30, 37, 43, 50},     {29, 35, 41, 48},
     {27, 33, 39, 45},     {26, 31, 37, 43},     {24, 30, 35, 41},     {23, 28, 33, 39},
     {22, 27, 32, 37},     {21, 26, 30, 35},     {20, 24, 29, 33},     {19, 23, 27, 31},
     {18, 22, 26, 30},     {17, 21, 25, 28},     {16, 20, 23, 27},     {15, 19, 22, 25},
     {14, 18, 21, 24},     {14, 17, 20, 23},     {13, 16, 19, 22},     {12, 15, 18, 21},
     {12, 14, 17, 20},     {11, 14, 16, 19},     {11, 13, 15, 18},     {10, 12, 15, 17},
     {10, 12, 14, 16},     {9, 11, 13, 15},      {9, 11, 12, 14},      {8, 10, 12, 14},
     {8, 9, 11, 13},       {7, 9, 11, 12},       {7, 9, 10, 12},       {7, 8, 10, 11},
     {6, 8, 9, 11},        {6, 7, 9, 10},        {6, 7, 8, 9}}};

/// Table 9-45: the state that follows the less probable symbol.
constexpr std::array<std::uint8_t, 63> state_after_lps{
    0,  0,  1,  2,  2,  4,  4,  5,  6,  7,  8,  9,  9,  11, 11, 12, 13, 13, 15, 15, 16,
    16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24, 24, 25, 26, 26, 27, 27, 28, 29, 29, 30,
    30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37, 38, 38};

}  // namespace

cabac_context::cabac_context(int slope, int offset) {
  const int start = std::clamp((slope * cabac_qp >> 4) + offset, 1, 126);
  likelier = start > 63;
  state = static_cast<std::size_t>(likelier ? start - 64 : 63 - start);
}

void cabac_writer::decision(cabac_context& context, bool bin) {
  const std::uint32_t lps = lps_range.at(context.state).at(range_ >> 6 & 3);
  range_ -= lps;
  if (bin == context.likelier) {
    context.state = std::min(context.state + 1, lps_range.size() - 1);
  } else {
    low_ += std::exchange(range_, lps);
    context.likelier = context.state == 0 ? bin : context.likelier;
    context.state = state_after_lps.at(context.state);
  }
  renormalise();
}

void cabac_writer::bypass(bool bin) {
  low_ = (2 * low_) + (bin ? range_ : 0);
  if (low_ >= 1024) {
    low_ -= 1024;
    put(true);
  } else if (low_ < 512) {
    put(false);
  } else {
    low_ -= 512;
    ++outstanding_;
  }
}

void cabac_writer::terminate(bool bin) {
  range_ -= 2;
  if (bin) {
    low_ += std::exchange(range_, 2);
  }
  renormalise();
  if (bin) {
    put((low_ >> 9 & 1) != 0);
    out_.bits((low_ >> 7 & 3) | 1, 2);
  }
}

void cabac_writer::renormalise() {
  for (; range_ < 256; range_ *= 2, low_ *= 2) {
    if (low_ < 256) {
      put(false);
    } else if (low_ >= 512) {
      low_ -= 512;
      put(true);
    } else {
      low_ -= 256;
      ++outstanding_;
    }
  }
}

void cabac_writer::put(bool bit) {
  if (!std::exchange(first_bit_, false)) {
    out_.flag(bit);
  }
  for (; outstanding_ > 0; --outstanding_) {
    out_.flag(!bit);
  }
}

}  // namespace touchline::media::h264
