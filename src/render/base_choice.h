// Gets the bytes of the base that a source is made from, where its rendition may have several.
//
// The usual base comes with its seal. A further one that is a blob of its own is fetched when a viewer first
// needs it, through the site's relay, so it crosses to a site once and only while it is watched there.
#pragma once

#include "feed/follower.h"
#include "util/scheduler.h"

namespace touchline::render {

/// After this long, viewers who want a further base get the usual picture. The fetch goes on.
constexpr millis further_base_wait_ms = 400;

/// `done` gets null if the blob is late or lost.
void fetch_further_base(util::scheduler& clock, feed::follower& feed, const feed::match& match,
                        segment_number number, const std::string& hash,
                        std::function<void(shared_bytes)> done);

/// Wraps `done`, so that it gets one base alone out of bytes that may carry several, or null if they lack it.
std::function<void(shared_bytes)> detaching(model::base_kind kind, std::function<void(shared_bytes)> done);

}  // namespace touchline::render
