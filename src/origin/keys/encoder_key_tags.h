// How players get the keys of video that its encoder has encrypted. The encoder's own playlist says it best.
// Until that has come, or if there is none, the initialisation segment's `pssh` boxes do.
#pragma once

#include "origin/records.pb.h"

namespace touchline::origin {

/// The seal still names the initialisation segments that were published.
void add_encoder_key_tags(model::seal& sealed, const video_head& head);

}  // namespace touchline::origin
