// Keeps the place of a player that only counts segments, as FFmpeg does in live DASH.
//
// It adds one to its count after each request, even one that failed, and never asks again. So the count is
// wrong after any fault. But it keeps a response's cookies only if the request succeeds, so cookies say what
// it has really had, at any edge. journal/bugs/ffmpeg-lost-count-in-a-fault.md has the alternatives.
#pragma once

#include "edge/edge_context.h"

namespace touchline::edge {

/// What a player's first manifest had. FFmpeg goes wrong if a later one has another number of tracks.
struct first_offer {
  std::uint64_t tracks = 0;
  std::uint64_t language = 0;
};

/// The headers that have the player say this with each reload. It ignores a manifest's Location.
std::string cookies_for(const first_offer& offer);
std::optional<first_offer> first_offer_in(const http::request& request);

/// Takes a request with `counted=1`. It is redirected to the segment that the player needs next, once that
/// has come, and gets 204 after the last.
[[nodiscard]] bool answered_count(const edge_context& edge, const session_request& request,
                                  std::uint64_t count);

/// For a segment that will never be served. If the request follows such a redirect, it gets a segment with no
/// samples, since an error would have it ask without end.
[[nodiscard]] bool passed_over(const session_request& request, std::uint64_t number);

}  // namespace touchline::edge
