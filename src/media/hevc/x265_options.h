// Slices that are encoded apart decode in another stream only if they were made with its coding tools.
#pragma once

#include <string>

#include "media/hevc/parameter_sets.h"

namespace touchline::media::hevc {

/// x265's options for those tools, as `name=value` with colons between. The caller chooses the bit depth, and
/// must turn on neither adaptive quantisation nor a buffer model unless the stream has `qp_deltas`. Throws
/// `unsupported` if x265 lacks one of them.
std::string x265_options(const block_tools& blocks, const residual_tools& residuals);

}  // namespace touchline::media::hevc
