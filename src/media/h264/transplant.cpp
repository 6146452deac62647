#include "media/h264/transplant.h"

#include "media/h264/avc_track.h"
#include "media/h264/slices.h"
#include "media/unsupported.h"

namespace touchline::media::h264 {

void check_host(const parameter_sets& host) {
  const auto& [sps, pps] = host;
  require(sps.is_8_bit_420 && !sps.interlaced, "it is H.264 that is not progressive 8-bit 4:2:0");
  require(!sps.scaling_matrices && !pps.tools.scaling_matrices, "it has scaling matrices");
  require(sps.reference_frames > 0, "it has only key frames");
}

transplant::transplant(std::string_view donor, std::string_view host)
    : donor_(read_first_stream(donor)),
      host_(read_first_stream(host)),
      host_units_(parameter_set_units(host)) {
  const auto& [sps, pps] = host_;
  check_host(host_);
  require(sps.columns == donor_.sequence.columns && sps.rows == donor_.sequence.rows,
          "it could not be encoded at the size of the match's video");
  require(pps.cabac == donor_.picture.cabac && pps.tools == donor_.picture.tools,
          "it could not be encoded with the same H.264 tools as the match's video");
}

std::string transplant::next(std::string_view sample) {
  const bool idr = is_idr(sample);
  since_idr_ = idr ? 0 : since_idr_ + 1;
  idr_count_ += idr ? 1 : 0;
  std::string moved = idr ? host_units_ : "";
  for (const std::string_view nal : split_sample(sample)) {
    if (is_slice(nal)) {
      append_moved_slice(moved, nal, donor_, host_.picture, identity());
    }
  }
  return moved;
}

/// From pic_parameter_set_id to redundant_pic_cnt (7.3.3).
bit_writer transplant::identity() const {
  const auto& [sps, pps] = host_;
  bit_writer out;
  out.ue(pps.id).bits(since_idr_, sps.frame_num_bits);
  if (since_idr_ == 0) {
    out.ue(idr_count_ % 2);
  }
  out.bits(2 * std::uint64_t{since_idr_}, sps.order_count_bits);
  const bool counts_order = sps.order_count_bits != 0 || sps.order_count_deltas;
  for (const bool present :
       {sps.order_count_deltas, counts_order && pps.bottom_order_count, pps.redundant_pictures}) {
    if (present) {
      out.ue(0);
    }
  }
  return out;
}

}  // namespace touchline::media::h264
