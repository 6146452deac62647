// Encrypts a protected match's sources as they are read. Compositors, caches and routes get their bytes only
// from read_source(), so none of them ever holds the clear picture or sound. Any failure gives no bytes at
// all.
#pragma once

#include <functional>

#include "feed/follower.h"
#include "media/cenc/cbcs.h"

namespace touchline::render {

/// Whether the bytes name their key, as media/cenc/key_groups.h has it.
enum class key_naming : std::uint8_t { none, by_id, with_systems };

/// Throws if the seal has no key, or this node cannot unwrap it.
media::cenc::cipher_key cipher_key_of(const feed::follower& feed, const model::seal& sealed);

/// Takes a clear source of that track, or null, and gives `done` the encrypted one, or null.
std::function<void(shared_bytes)> encrypting(feed::follower& feed,
                                             std::shared_ptr<const feed::held_seal> held, track_id track,
                                             key_naming naming, std::function<void(shared_bytes)> done);

}  // namespace touchline::render
