// Refuses the DASH that FFmpeg would misread, notes what the manifest has that viewers will not get,
// and gives the streams their roles.
#pragma once

#include "transcoder/omissions.h"
#include "transcoder/read_settings.h"

namespace touchline::ingest {

/// Throws, saying how to mend the source.
void check_dash(AVFormatContext& opened, const read_settings& settings, omissions& left_out);

}  // namespace touchline::ingest
