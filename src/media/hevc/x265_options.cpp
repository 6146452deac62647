#include "media/hevc/x265_options.h"

#include <fmt/format.h>

#include "media/unsupported.h"

namespace touchline::media::hevc {

std::string x265_options(const block_tools& blocks, const residual_tools& residuals) {
  const auto [luma_bits, chroma_bits] = blocks.bit_depths;
  require(blocks.chroma_format == 1 && luma_bits == chroma_bits && (luma_bits == 8 || luma_bits == 10),
          "it is not 4:2:0 in 8 or 10 bits");
  require(!blocks.scaling_lists, "it has scaling lists");
  require(!residuals.tiles, "it has tiles");
  require(!blocks.raw_samples && !residuals.lossless_blocks, "it has raw or lossless blocks");
  require(blocks.min_transform == 2 && residuals.merge_level == 0, "it has HEVC tools that x265 lacks");
  const std::string deblocking =
      residuals.deblocking
          ? fmt::format("deblock={},{}", residuals.deblocking_offsets[1], residuals.deblocking_offsets[0])
          : "no-deblock=1";
  // x265 writes differences of QP only while it adapts them, so it is told to adapt them by next to nothing.
  return fmt::format(
      "ctu={}:min-cu-size={}:max-tu-size={}:tu-inter-depth={}:tu-intra-depth={}:rect={:d}:amp={:d}:"
      "strong-intra-smoothing={:d}:signhide={:d}:constrained-intra={:d}:tskip={:d}:aq-mode={:d}:aq-strength="
      "0.01:"
      "qg-size={}:cbqpoffs={}:crqpoffs={}:wpp={:d}:{}:sao=0:cutree=0:psy-rd=0:info=0:log-level=none",
      1U << blocks.tree_block, 1U << blocks.min_coding_block, 1U << blocks.max_transform,
      blocks.inter_transform_depth + 1, blocks.intra_transform_depth + 1, blocks.asymmetric_partitions,
      blocks.asymmetric_partitions, blocks.strong_smoothing, residuals.sign_hiding,
      residuals.constrained_intra, residuals.transform_skip, residuals.qp_deltas,
      1U << (blocks.tree_block - residuals.qp_delta_depth), residuals.chroma_qp_offsets[0],
      residuals.chroma_qp_offsets[1], residuals.wavefronts, deblocking);
}

}  // namespace touchline::media::hevc
