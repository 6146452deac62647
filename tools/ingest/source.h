// What the input holds when it starts.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::ingest {

struct frame_rate {
  std::int64_t frames = 25;
  std::int64_t seconds = 1;

  [[nodiscard]] double value() const { return static_cast<double>(frames) / static_cast<double>(seconds); }
};

struct source_info {
  double width = 0;  // as displayed, in square pixels
  int height = 0;
  frame_rate rate;
  std::vector<std::string> languages;  // one for each audio stream; empty where the stream does not say
  bool live = false;                   // so more streams may come
  bool rate_known = false;             // otherwise the picture had not started, and `rate` is a guess
};

/// Shaped like a BCP 47 tag or an ISO 639-2 code, and so safe in a muxer's options and in a playlist.
bool is_language_tag(std::string_view text);

}  // namespace touchline::ingest
