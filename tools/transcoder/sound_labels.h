// An audio stream's language and role, from its tags and its disposition.
#pragma once

#include "ingest/source.h"
#include "transcoder/av.h"

namespace touchline::ingest {

sound_label label_of(const AVStream& stream);

/// For a role that FFmpeg has not read.
void set_role(AVStream& stream, const model::track& listed);

}  // namespace touchline::ingest
