// What a picture has that does not survive as flat, opaque video in BT.709.
#pragma once

#include "transcoder/av.h"
#include "transcoder/omissions.h"

namespace touchline::ingest {

/// As its container describes it.
void note_losses(const AVStream& picture, omissions& left_out);
/// As it was decoded. `keeps_hdr` is whether any rung is in HDR.
void note_losses(const AVFrame& picture, bool keeps_hdr, omissions& left_out);

}  // namespace touchline::ingest
