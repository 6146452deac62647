// The arithmetic coder of CABAC (ITU-T H.264, 9.3.4), for the few slices that are written without an encoder.
// HEVC has the same.
#pragma once

#include <cstdint>
#include <string>

#include "media/h264/bits.h"

namespace touchline::media::h264 {

/// Of those slices. It decides how their contexts start.
constexpr std::int32_t cabac_qp = 26;

struct cabac_context {
  /// From the standard's `m` and `n` (9.3.1.1).
  cabac_context(int slope, int offset);

  std::size_t state;
  bool likelier;
};

class cabac_writer {
 public:
  void decision(cabac_context& context, bool bin);
  void bypass(bool bin);
  /// After true, which ends a slice or comes before raw samples, only finish() may be called.
  void terminate(bool bin);
  std::string finish() { return out_.finish(false); }

 private:
  void renormalise();
  void put(bool bit);

  bit_writer out_;
  std::uint32_t low_ = 0;
  std::uint32_t range_ = 510;
  std::uint32_t outstanding_ = 0;
  bool first_bit_ = true;
};

}  // namespace touchline::media::h264
