// A file for a match's hls/ folder, or one part of it.
#pragma once

#include <optional>
#include <string>

#include "util/types.h"

namespace touchline::ingest {

struct hls_file {
  std::string name;
  std::string bytes;
  /// Media segments only: the Unix time at which the first frame reached this host.
  std::optional<millis> arrived_ms;
  std::string headers;
  bool continues = false;   // the bytes follow those of the one before
  bool unfinished = false;  // and more will follow these
};

}  // namespace touchline::ingest
