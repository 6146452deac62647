// The segments of one track that a player is told of, in the terms of no particular manifest format. It is a
// function of the seals alone, so a player can change node between two reloads. Only a node whose link is
// full lists anything else: a lower rendition.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "feed/follower.h"
#include "feed/retention.h"

namespace touchline::manifest {

/// A stock player skips ahead once it falls off the list, and every viewer reloads all of it.
constexpr std::size_t usual_listed_segments = 30;
/// A segment can still be fetched for as long again after it has left the list, as HLS requires.
constexpr millis max_listed_ms = feed::retention_ms / 2;

struct listed_part {
  std::int64_t duration_us = 0;
  bool gap = false;
};

/// On the match's timeline, in ticks.
struct media_span {
  std::uint32_t timescale = 0;
  std::uint64_t start = 0;
  std::uint64_t duration = 0;
};

struct listed_segment {
  const model::seal* sealed = nullptr;
  segment_number number = 0;
  track_id served = 0;  // the list's own track, or the rendition that stands in for it
  std::string init_hash;
  const model::content_key* key = nullptr;  // of a protected match; it lives as long as the seal
  std::vector<std::string_view> key_tags;   // of video that its encoder has encrypted; likewise
  std::uint32_t discontinuities = 0;        // up to and including it
  millis date_ms = 0;
  std::uint32_t duration_ms = 0;
  media_span media;
  bool gap = false;
  bool substituted = false;        // its media are not the track's own
  bool open = false;               // only some of its parts have come
  std::vector<listed_part> parts;  // only near the live edge
};

struct part_position {
  segment_number number = 0;
  int index = 0;
};

/// Of a match that is still being published in parts.
struct live_edge {
  part_position newest;  // which is the same for every track
  part_position next;
  track_id next_served = 0;
  std::vector<track_id> other_tracks;
};

/// The key that the match will use after that of its newest segment.
struct coming_key {
  const model::content_key* key = nullptr;
  millis first_use_ms = 0;  // by the list's dates, and no later than the truth
  bool starts_next_part = false;
};

/// What a list's entries are.
struct list_content {
  enum class type : std::uint8_t { media, key_frames, subtitles };

  type of = type::media;

  [[nodiscard]] bool is_media() const { return of == type::media; }
  auto operator<=>(const list_content&) const = default;
};

/// The start of a list, which an update leaves out.
struct skipped_segments {
  segment_number first = 0;
  std::uint32_t discontinuities = 0;  // up to and including the first
  std::uint32_t last_discontinuities = 0;
};

struct segment_list {
  track_id track = 0;
  list_content content;
  std::uint32_t target_duration_s = 0;
  std::optional<millis> part_target_ms;
  millis start_behind_ms = 0;   // how far from the end a player of whole segments had best start
  bool init_came_late = false;  // the first segment names none, and takes the one in force
  std::vector<listed_segment> segments;
  std::optional<live_edge> edge;
  bool offers_keys = false;  // a session can fetch them. Otherwise only DRM systems have them.
  std::optional<coming_key> next_key;
  bool for_script = false;  // the player is a page's script
  // These four are for long_list.h.
  bool is_long = false;
  bool has_its_start = false;  // no segment has left its head
  bool can_skip = false;
  std::optional<skipped_segments> skipped;
  bool ended = false;
};

struct listing_options {
  track_id track = 0;
  /// The rendition to list for a number.
  std::function<track_id(segment_number)> stand_in;
  std::size_t most = SIZE_MAX;
  std::size_t least = 0;
  std::optional<std::size_t> exactly;   // in place of those two, and whatever has passed retention
  const model::seal* latest = nullptr;  // the match's newest, if the list ends before that
};

/// The 30 newest segments, or three target durations if that is more. It lists nothing that has passed
/// retention.
segment_list list_segments(const feed::match& match, const listing_options& options = {});

/// The list of what is made from those segments. Only whole ones count for anything but their media.
segment_list derived_list(segment_list list, list_content content);

/// Whether the list has that part or something later. A part past a segment's last is the next's first.
bool lists_part(const feed::match& match, std::uint64_t number, std::uint64_t index);

}  // namespace touchline::manifest
