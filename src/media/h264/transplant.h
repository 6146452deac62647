// Moves pictures from one H.264 stream into another, without decoding them. Two encoders seldom write the
// same parameter sets, but most of what differs only shapes slice headers, and those are written again.
#pragma once

#include <string>
#include <string_view>

#include "media/h264/bits.h"
#include "media/h264/parameter_sets.h"

namespace touchline::media::h264 {

/// Throws `unsupported` if no pictures can be moved into this stream.
void check_host(const parameter_sets& host);

class transplant {
 public:
  /// Takes two initialisation segments. Throws `unsupported` unless their size and coding tools agree.
  transplant(std::string_view donor, std::string_view host);

  /// Takes the donor's next sample. It has I and P slices with one reference, which are deblocked as usual.
  /// An IDR picture gets the host's parameter sets in front.
  std::string next(std::string_view sample);

 private:
  [[nodiscard]] bit_writer identity() const;

  parameter_sets donor_;
  parameter_sets host_;
  std::string host_units_;
  std::uint32_t since_idr_ = 0;
  std::uint32_t idr_count_ = 0;
};

}  // namespace touchline::media::h264
