// The input, with its `--input-option`s sorted into those that FFmpeg's libraries take and those that are
// carried out here.
#pragma once

#include <map>
#include <optional>

#include "ingest/input.h"
#include "ingest/source_timeline.h"
#include "transcoder/av.h"

namespace touchline::ingest {

struct read_settings {
  /// Throws for a value that cannot be read.
  static read_settings of(const input_options& input);

  input_options input;
  std::string location;  // as FFmpeg is to be given it
  std::map<std::string, std::string> library_options;
  const AVInputFormat* format = nullptr;  // f
  std::int64_t skip_us = 0;               // ss
  std::optional<std::int64_t> length_us;  // t
  std::int64_t loops = 0;                 // stream_loop, which is negative for ever
  std::int64_t live_start_index = -3;
  bool verifies_tls = true;  // tls_verify
  /// rw_timeout: how long a peer may be silent before it is doubted. It is a little over the longest pause
  /// that is filled.
  std::int64_t max_silence_us = max_hole_us + 2'000'000;
};

}  // namespace touchline::ingest
