// Names whatever a viewer can fetch.
#pragma once

#include <compare>

#include "model/ad_window.h"
#include "model/types.h"

namespace touchline::render {

/// What the encoder made, and what every variant is rendered from.
struct source_key {
  match_id match = 0;
  segment_number sequence = 0;
  std::uint16_t track = 0;
  std::uint16_t part = 0;  // counted from 1; 0 is the whole segment
  bool redraws = false;    // a later part that draws its bands or ad again, for a player that may have others
  bool slate = false;      // for a viewer who is blacked out: its timing, with none of its picture or sound
  bool encrypts_bands = false;  // of a protected match, for a player that takes every slice for encrypted
  ad_window ads;                // that take the place of its picture and sound
  bool boxes_only = false;      // its composites lack the video, which their viewers get from the CDN
  bool clean = false;           // it is made from the rendition's clean base

  auto operator<=>(const source_key&) const = default;
};

struct object_key {
  source_key source;
  combination variant;  // only the choices that affect the track; the others are 0

  auto operator<=>(const object_key&) const = default;
};

/// Objects are rendered and delivered in their table's order. With this hash that is the same in every
/// process, so a seed replays a simulation. The table mixes the bits.
struct unseeded_hash {
  std::size_t operator()(combination variant) const { return variant.packed(); }
};

}  // namespace touchline::render
