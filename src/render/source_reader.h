// Finds a source in the feed, whether it is a whole segment or one part of one, and moves it to the
// match's timeline. If the match is protected, it is then encrypted. All media that viewers get passes here.
#pragma once

#include "feed/follower.h"
#include "render/creative_store.h"
#include "render/object_key.h"
#include "util/scheduler.h"

namespace touchline::render {

/// What is read in place of a slate, if its format can have none.
const shared_bytes& no_slate();

/// The source must have arrived. `done` gets null if its bytes cannot be had, and may run before this
/// returns. `creatives` are those of its ads.
void read_source(util::scheduler& clock, feed::follower& feed, const feed::match& match,
                 const source_key& key, std::function<void(shared_bytes)> done,
                 creative_store::media_list creatives = {});

}  // namespace touchline::render
