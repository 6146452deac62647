#include "transcoder/picture_losses.h"

extern "C" {
#include <libavutil/pixdesc.h>
#include <libavutil/stereo3d.h>
}

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace touchline::ingest {
namespace {

constexpr const char* dolby_vision = "Dolby Vision";
constexpr const char* three_dimensions = "3D (both eyes' pictures are shown)";

constexpr std::array hdr_transfers{AVCOL_TRC_SMPTE2084, AVCOL_TRC_ARIB_STD_B67};
constexpr std::array other_transfers{AVCOL_TRC_LINEAR, AVCOL_TRC_LOG, AVCOL_TRC_LOG_SQRT, AVCOL_TRC_SMPTE428};
constexpr std::array wide_primaries{AVCOL_PRI_BT2020, AVCOL_PRI_FILM, AVCOL_PRI_SMPTE428, AVCOL_PRI_SMPTE431,
                                    AVCOL_PRI_SMPTE432};
/// Those that picture_filter has no conversion for.
constexpr std::array other_matrices{AVCOL_SPC_YCGCO,
                                    AVCOL_SPC_BT2020_CL,
                                    AVCOL_SPC_SMPTE2085,
                                    AVCOL_SPC_CHROMA_DERIVED_NCL,
                                    AVCOL_SPC_CHROMA_DERIVED_CL,
                                    AVCOL_SPC_ICTCP};

bool has_two_eyes(const std::uint8_t* packing) {
  return packing != nullptr && reinterpret_cast<const AVStereo3D*>(packing)->type != AV_STEREO3D_2D;
}

}  // namespace

void note_losses(const AVStream& picture, omissions& left_out) {
  if (av_stream_get_side_data(&picture, AV_PKT_DATA_DOVI_CONF, nullptr) != nullptr) {
    left_out.add(dolby_vision);
  }
  if (has_two_eyes(av_stream_get_side_data(&picture, AV_PKT_DATA_STEREO3D, nullptr))) {
    left_out.add(three_dimensions);
  }
  if (av_stream_get_side_data(&picture, AV_PKT_DATA_SPHERICAL, nullptr) != nullptr) {
    left_out.add("360-degree projection (shown flat)");
  }
}

void note_losses(const AVFrame& picture, bool keeps_hdr, omissions& left_out) {
  if (std::ranges::count(hdr_transfers, picture.color_trc) > 0) {
    if (!keeps_hdr) {
      left_out.add("HDR (tone-mapped to SDR)");
    }
  } else if (std::ranges::count(wide_primaries, picture.color_primaries) > 0) {
    left_out.add("wide colour gamut (not converted)");
  }
  if (std::ranges::count(other_transfers, picture.color_trc) > 0) {
    left_out.add(
        fmt::format("transfer function {} (not converted)", av_color_transfer_name(picture.color_trc)));
  }
  if (std::ranges::count(other_matrices, picture.colorspace) > 0) {
    left_out.add(fmt::format("colour matrix {} (not converted)", av_color_space_name(picture.colorspace)));
  }
  if (av_frame_get_side_data(&picture, AV_FRAME_DATA_ICC_PROFILE) != nullptr) {
    left_out.add("ICC colour profile (not applied)");
  }
  if (av_frame_get_side_data(&picture, AV_FRAME_DATA_DOVI_RPU_BUFFER) != nullptr) {
    left_out.add(dolby_vision);
  }
  if (const AVFrameSideData* packing = av_frame_get_side_data(&picture, AV_FRAME_DATA_STEREO3D);
      packing != nullptr && has_two_eyes(packing->data)) {
    left_out.add(three_dimensions);
  }
  const std::uint64_t flags = av_pix_fmt_desc_get(static_cast<AVPixelFormat>(picture.format))->flags;
  if ((flags & (AV_PIX_FMT_FLAG_ALPHA | AV_PIX_FMT_FLAG_PAL)) == AV_PIX_FMT_FLAG_ALPHA) {
    left_out.add("alpha channel");
  }
}

}  // namespace touchline::ingest
