#include "media/hevc/transplant.h"

#include "media/hevc/configuration.h"
#include "media/hevc/slices.h"
#include "media/hevc/x265_options.h"
#include "media/unsupported.h"
#include "media/video_track.h"

namespace touchline::media::hevc {

parameter_sets read_first_stream(std::string_view init) {
  return read_configuration(locate_video_track(init).configuration).front();
}

void check_host(const parameter_sets& host) {
  x265_options(host.sequence.tools, host.picture.tools);
  require(!host.sequence.fields, "it is interlaced");
  require(host.sequence.buffered_pictures > 1, "it has only key frames");
}

transplant::transplant(std::string_view donor, std::string_view host)
    : donor_(read_first_stream(donor)), host_(read_first_stream(host)) {
  check_host(host_);
  require(host_.sequence.width == donor_.sequence.width && host_.sequence.height == donor_.sequence.height,
          "it could not be encoded at the size of the match's video");
  require(host_.sequence.tools == donor_.sequence.tools && host_.picture.tools == donor_.picture.tools,
          "it could not be encoded with the same HEVC tools as the match's video");
}

std::string transplant::next(std::string_view sample) {
  std::string moved;
  for (const std::string_view nal : h264::split_sample(sample)) {
    if (is_slice(nal)) {
      slice_header slice = read_slice_header(nal, {&donor_, 1});
      since_idr_ = is_idr(slice.unit_type()) ? 0 : since_idr_ + 1;
      slice.identity = identity();
      slice.lists = bit_writer().flag(true).ue(0);
      append_slice(moved, slice, host_, nal.substr(slice.bytes));
    }
  }
  return moved;
}

/// From pic_output_flag to slice_temporal_mvp_enabled_flag (7.3.6.1).
bit_writer transplant::identity() const {
  const auto& [sps, pps] = host_;
  bit_writer out;
  out.bits(1, pps.output_flags ? 1 : 0);
  if (since_idr_ == 0) {
    return out;
  }
  // A set of its own, which is not coded against another, and has only the picture before.
  out.bits(since_idr_, sps.order_count_bits).bits(0, sps.reference_sets.empty() ? 1 : 2);
  out.ue(1).ue(0).ue(0).flag(true);
  for (const bool counts_long_term : {!sps.long_term_used.empty(), sps.long_term_references}) {
    if (counts_long_term) {
      out.ue(0);
    }
  }
  return out.bits(0, sps.temporal_vectors ? 1 : 0);
}

}  // namespace touchline::media::hevc
