// Making a seal, as plain functions of what is stored. The same transaction that seals a segment also erases
// what has passed retention, so a match's size in etcd is bounded with no janitor to fail.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/further_bases.h"
#include "origin/ingest/seals/bridging.h"
#include "origin/metadata/apply_events.h"
#include "packages/delivery_so_far.h"

namespace touchline::origin {

struct segment_facts {
  std::string hash;
  std::size_t bytes = 0;
  segment_position place;
  std::vector<model::track> tracks;
  std::vector<model::part> parts;
  std::uint32_t planned_parts = 0;
  bool closed_short = false;
  bool opens = false;                      // more parts are to come, so there is no base yet
  model::further_base_list further_bases;  // of track 0
};

struct seal_facts {
  segment_facts segment;
  millis now_ms = 0;  // cluster time
  std::uint64_t signature = 0;
  init_formats formats;  // of its new_inits()
  packages::delivery_so_far delivery;
};

/// Seals the match's next segment. `head` is its video head, with any other changes that go with the seal,
/// and `applied` must have been made from it.
transaction seal_next(const match_metadata& match, video_head head, const seal_facts& facts,
                      const event_applier::result& applied);

/// Seals the open segment. What it shows, and whether it carries on, were fixed when it opened.
transaction close_segment(const match_metadata& match, video_head head, const seal_facts& facts);

/// Holds only if the video head has not changed since the copy saw it.
transaction replace_head(const match_metadata& match, const video_head& head, transaction along_with = {});

/// Stores `head` as retired, and erases all of an ended match's records but the fingerprints of its segments.
transaction retire(const match_metadata& match, video_head head);
bool is_retired(const video_head& head);

}  // namespace touchline::origin
