// A segment's bytes as a player reads them. It shares no code with the servers' writer, so that a rehearsal
// can catch that writer's mistakes.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace touchline::player {

/// Views into the segment's bytes.
struct segment_parts {
  std::string_view viewer_json;  // empty if the segment starts with the overlay box
  std::string_view descriptor;
  std::string_view proof;
  std::string_view base;
};

/// Nothing unless the bytes start with well-formed version 1 `emsg` boxes holding ID3v2.4 TXXX frames.
std::optional<segment_parts> split_segment(std::string_view bytes);

/// A response with Touchline-Stream.
struct segment_stream {
  std::vector<segment_parts> parts;  // never empty
  std::string_view last_viewer_json;
};

/// Nothing unless the bytes are parts of the lengths that their boxes give, and then one last viewer box.
std::optional<segment_stream> split_stream(std::string_view bytes);

struct choice_names {
  std::string_view language;
  std::string_view stats;
  std::string_view sponsor;  // empty for none
  std::string_view picture;  // empty for the match's default
};

struct versioned_choice {
  std::uint64_t version = 0;
  choice_names names;
};

struct viewer_box {
  std::string_view session;
  std::uint64_t segment = 0;
  std::optional<versioned_choice> preferences;  // absent if the node was not sure of them
  std::string_view receipt;                     // empty on a plain segment
  std::array<std::string_view, 2> ads;          // the creatives that it shows, if any
  std::optional<std::uint64_t> bytes;           // in a stream: of the part that follows
  std::optional<std::int64_t> arrived_ms;       // in its last box: when the last part reached the site
};

/// The sponsor that a descriptor names, with any JSON escapes left in. Empty if it names none.
std::string_view sponsor_in(std::string_view descriptor);

/// The views last until this thread's next call.
std::optional<viewer_box> read_viewer_box(std::string_view json);

}  // namespace touchline::player
