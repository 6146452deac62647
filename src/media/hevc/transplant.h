// Moves pictures from one HEVC stream into another, without decoding them, as h264/transplant.h does.
#pragma once

#include <string>
#include <string_view>

#include "media/hevc/parameter_sets.h"

namespace touchline::media::hevc {

/// The first PPS of the only video track, with its SPS.
parameter_sets read_first_stream(std::string_view init);

/// Throws `unsupported` if no pictures can be moved into this stream.
void check_host(const parameter_sets& host);

class transplant {
 public:
  /// Takes two initialisation segments. Throws `unsupported` unless their size and coding tools agree.
  transplant(std::string_view donor, std::string_view host);

  /// Takes the donor's next sample: an IDR picture, or a P picture that refers only to the one before. It has
  /// one slice, with no sample offsets, weights or temporal prediction of vectors.
  std::string next(std::string_view sample);

 private:
  [[nodiscard]] bit_writer identity() const;

  parameter_sets donor_;
  parameter_sets host_;
  std::uint32_t since_idr_ = 0;
};

}  // namespace touchline::media::hevc
