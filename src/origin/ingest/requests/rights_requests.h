// The countries in which a match may be watched. They are kept in its catalogue, so they reach the edges, and
// backups, as its sponsors do.
#pragma once

#include <string>

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

submission change_rights(const publish_queue& at, std::string match, model::territories rule);
submission read_rights(const publish_queue& at, std::string match);

}  // namespace touchline::origin
