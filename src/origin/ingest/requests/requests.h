// The requests that the publish queue runs.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "model/match.pb.h"
#include "model/match_freshness.h"
#include "origin/ingest/queue/publish_queue.h"
#include "origin/ingest/seals/arrived_parts.h"

namespace touchline::origin {

submission create_match(const publish_queue& at, std::string name, model::catalogue choices);
/// 200 once the match is in the metadata cache, and that is fresh enough.
submission look_up_match(const publish_queue& at, std::string name, freshness needed);
/// Gives out an id (origin/encoder/identity.h).
submission add_encoder(const publish_queue& at, std::string name, std::string encoder_name);
submission end_match(const publish_queue& at, std::string name);
/// Erases all but the heads and the fingerprints of the segments. The match must have ended.
submission retire_match(const publish_queue& at, const model::match_info& match);

/// A new event stamped before `min_time_ms` gets 422.
submission post_events(const publish_queue& at, std::string name, std::string json_lines,
                       millis min_time_ms = 0);
/// A page of the summaries from that `seq` on.
submission list_events(const publish_queue& at, std::string name, std::uint64_t from,
                       const std::optional<std::string>& id = {});

/// `for_segment` is the first segment that it is for, if the publisher says.
submission put_init(const publish_queue& at, std::string name, std::string bytes,
                    std::optional<std::uint64_t> for_segment = std::nullopt);
submission put_segment(const publish_queue& at, std::string name, std::uint64_t number, millis time_ms,
                       std::string bytes, arrived_parts arrived = {});
/// Seals the newest of the parts, once those before it are confirmed. The last goes to put_segment, with all
/// the others.
submission put_part(const publish_queue& at, std::string name, std::uint64_t number, millis time_ms,
                    arrived_parts arrived);

}  // namespace touchline::origin
