// The operator's requests about whole matches: listing them, and deleting one.
#pragma once

#include <string>

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

submission list_matches(const publish_queue& at);
/// Leaves a tombstone, so that the match's id is never used again. Its name can be.
/// The totals must be final, or with `force` the match must have ended.
submission delete_match(const publish_queue& at, std::string name, bool force);

}  // namespace touchline::origin
