// Encrypts a protected match's sources as they are read. Compositors, caches and routes get their bytes only
// from read_source(), so none of them ever holds the clear picture or sound. Any failure gives no bytes at
// all.
#pragma once

#include <functional>

#include "feed/follower.h"
#include "media/cenc/cbcs.h"

namespace touchline::render {

/// Throws if the seal has no key, or this node cannot unwrap it.
media::cenc::cipher_key cipher_key_of(const feed::follower& feed, const model::seal& sealed);

/// Takes a clear segment or part that goes with that init, or null, and gives `done` the encrypted one, or
/// null. For a match with no protection it is `done` itself.
std::function<void(shared_bytes)> encrypting(feed::follower& feed, const model::catalogue& choices,
                                             std::shared_ptr<const feed::held_seal> held,
                                             const std::string& init_hash, int part,
                                             std::function<void(shared_bytes)> done);

}  // namespace touchline::render
