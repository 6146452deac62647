// What a track is, by its init and by the encoder's own master playlist or manifest.
#pragma once

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// It has no media, and none of the figures that are measured.
model::track describe_track(const encoder_state& state, const encoder_init& init);

/// Whether viewers can be offered the track with this init. The runs of any other are in no ladder.
bool is_carried(const encoder_state& state, const encoder_init& init);

}  // namespace touchline::origin::encoder
