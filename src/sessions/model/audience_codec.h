// The types of audience.h as they are stored and sent.
#pragma once

#include "sessions/model/audience.h"
#include "sessions/model/record.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

wire::viewer_profile to_wire(const viewer_profile& viewer);
viewer_profile from_wire(const wire::viewer_profile& viewer);

/// Adds the session's entry, if the batch's query asks for it.
void add_to_audience(const wire::batch& asked, const session_key& key, const record& held, wire::answer& out);

}  // namespace touchline::sessions
