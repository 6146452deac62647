// Lists every session of a match with its runs, a page at a time, so that no node holds more than a page.
// A cursor counts buckets through all shards in order. It stays valid for good, and at any node.
#pragma once

#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// As accounts::export_page.
/// `batch` names the match and the bill. Each replica merges its records before it answers.
void read_export_page(quorum_client& quorum, std::size_t shard_count, wire::batch batch, std::uint64_t cursor,
                      std::function<void(std::optional<session_page>)> done);

}  // namespace touchline::sessions
