// Replaces an H.264 picture with a slate: a light "no entry" sign on a dark ground. The slate keeps the
// stream's parameter sets and each picture's type, number and order, so a decoder passes between the two
// without noticing. Nothing of the picture is read beyond its first slice's header.
#pragma once

#include <string>
#include <string_view>

#include "media/h264/parameter_sets.h"

namespace touchline::media::h264 {

/// An intra picture draws the slate, and any other repeats what its references hold. Captions are left out.
/// The last row of macroblocks is a slice of its own, as a base for bands needs. Throws `unsupported`.
void append_slate_picture(std::string& out, std::string_view sample, const parameter_sets& stream);

}  // namespace touchline::media::h264
