// A file for a match's hls/ folder, or one part of it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "util/types.h"

namespace touchline::ingest {

struct hls_file {
  std::string name;
  std::string bytes;
  /// Media segments only: a Unix time by which the first frame had been filmed.
  std::optional<millis> captured_ms;
  std::string headers;
  bool continues = false;   // the bytes follow those of the one before
  bool unfinished = false;  // and more will follow these
  bool with_next = false;   // the next file is another track of this segment, and they are sent together
};

/// From the name of one of the transcoder's files. Nothing unless it is a media segment.
std::optional<std::int64_t> segment_index(std::string_view file_name);
bool is_top_rung(std::string_view file_name);

}  // namespace touchline::ingest
