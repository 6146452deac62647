// The two ffmpeg commands. The *decoder* opens the input, once, and turns it into progressive 4:2:0 frames
// and stereo samples. The *encoder* starts when the first of those show what the input holds, and writes HLS
// files. Both keep one timeline, which starts at 0.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ingest/ladder.h"

namespace touchline::ingest {

/// How much of a live input ffmpeg may read ahead, to find its streams.
constexpr millis max_probe_ms = 5000;

struct input_options {
  std::string url;
  bool listen = false;              // wait for the source to connect
  std::vector<std::string> ffmpeg;  // NAME=VALUE

  /// It comes at its own pace. Anything else is read at the pace at which it plays.
  [[nodiscard]] bool is_live() const;
  /// Without the parts of a URL that may hold a password or a stream key.
  [[nodiscard]] std::string shown() const;
};

/// It writes NUT to descriptor 1, and a framecrc line to descriptor 3 for each video packet as it arrives.
std::vector<std::string> decoder_command(const input_options& input, bool in_parts = false);
/// It reads the decoder's NUT from descriptor 0. For parts it writes one multiplex to descriptor 1, in place
/// of the files.
std::vector<std::string> encoder_command(const ladder& plan, const std::filesystem::path& folder);

/// From the name of one of the encoder's files. Nothing unless it is a media segment.
std::optional<std::int64_t> segment_index(std::string_view file_name);
bool is_top_rung(std::string_view file_name);

}  // namespace touchline::ingest
