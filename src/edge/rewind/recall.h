// Brings back from the archive what a request needs, and then hands the request to its usual handler. So old
// video is served by the same code as live video, under the same rules of access.
#pragma once

#include <absl/functional/function_ref.h>

#include "edge/access.h"
#include "edge/delivery/availability.h"
#include "edge/edge_context.h"

namespace touchline::edge {

using request_handler = std::function<void(const session_request&)>;

/// The newest seal here, live or recalled, that passes the test. Null if none does.
const model::seal* find_seal(const feed::match& match, absl::FunctionRef<bool(const model::seal&)> passes);

/// The same request, for the track whose media the playlists list for that segment.
session_request as_listed(session_request request, std::uint64_t number);

/// For a segment that is_old(). `then` runs once its seal and its video are here, or else the request is
/// refused.
void with_old_segment(const edge_context& edge, const session_request& request, segment_number number,
                      request_handler then, bool with_video = true);

/// For any number. `then` gets the request as_listed(). It costs a live viewer nothing.
template <class Handler>
void with_segment(const edge_context& edge, const session_request& request, std::uint64_t number,
                  Handler then, bool with_video = true) {
  if (request.match.has_come(static_cast<segment_number>(number), 1) && may_have_missed_rule(edge)) {
    refuse_not_current(request.reply);
  } else if (is_old(request.match, number) && edge.feed.archive() != nullptr) {
    with_old_segment(edge, request, static_cast<segment_number>(number), std::move(then), with_video);
  } else {
    then(as_listed(request, number));
  }
}

/// `then` runs once find_seal() can find these inits' hashes and keys' ids, as far as the match has them.
/// That is at once, unless only the archive could.
void with_names(const edge_context& edge, const session_request& request, std::vector<std::string> names,
                const request_handler& then);

}  // namespace touchline::edge
