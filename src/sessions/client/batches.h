// Making a batch for one session, and reading what a replica answers about a record.
#pragma once

#include "sessions/model/record_codec.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

/// With no update, the batch only names the session.
inline wire::batch batch_of(match_id match, const session_id& session, const record& update = {}) {
  wire::batch batch;
  batch.set_match(match);
  pack(*batch.mutable_records(), session_key::of(session), update);
  return batch;
}

inline preferences preferences_in(const wire::record_update& update) {
  return {update.version(), combination::unpack(update.choice())};
}

}  // namespace touchline::sessions
