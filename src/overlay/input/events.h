// The publisher's events, read from JSON Lines, whether they come over HTTP or from a file. Whatever is
// accepted here can be folded by the tracker, and two spellings of one event (key order, case, 4 or 4.0) have
// the same canonical text.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "util/types.h"

namespace touchline::overlay {

constexpr std::size_t max_event_bytes = std::size_t{64} << 10;
constexpr std::size_t max_players_a_frame = 64;
constexpr std::size_t max_supplied_figures = 64;
/// Up to here every JSON reader holds a whole number exactly.
constexpr std::uint64_t max_exact_integer = std::uint64_t{1} << 53;

struct event {
  std::uint64_t seq = 0;
  millis time_ms = 0;
  /// One line of compact JSON with sorted keys and no line end. It keeps unknown fields.
  std::string canonical;
  std::string summary;  // as in event_register.h
  std::string source;   // empty unless it is named

  bool operator==(const event&) const = default;
};

struct event_batch {
  std::vector<event> events;       // in the order of the lines; empty if there is an error
  std::string error;               // "line 3: ...", with the cause and the mend; empty if all is well
  int status = 200;                // with an error: 422 for a stamp in another unit, and otherwise 400
  std::vector<std::size_t> lines;  // each event's line, counted from 1
  /// Tracking frames that cannot be true, by `seq`, as "line 3: ...". They keep their places, and show
  /// nothing.
  std::map<std::uint64_t, std::string> glitches;
  std::uint64_t last_sound_frame = 0;  // the highest `seq` of any other tracking frame
  /// The events have a source and an id, and are yet to be numbered. Each `seq` is only a place in the batch.
  bool named = false;
};

enum class numbering : std::uint8_t {
  required,   // every line has a `seq`, which the caller checks, or every line is named
  if_absent,  // either every line has one, from 1 with no gaps, or none has and they are numbered from 1
};

/// A tracker's glitches come among sound frames. Without any, they are the feed's mistake, and an error.
/// Named events are numbered from 1.
event_batch parse_events(std::string_view json_lines, numbering seqs = numbering::required);

/// The same for a caller that knows the frames before these, and judges the glitches and numbers named events
/// itself.
event_batch parse_with_glitches(std::string_view json_lines, numbering seqs = numbering::required);

/// Nothing unless the line is one valid event.
std::optional<event> parse_event(std::string_view line);

}  // namespace touchline::overlay
