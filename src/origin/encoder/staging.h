// Which segments are kept, and which run viewers get. One run is active. Another takes over only once the
// active one has ended or fallen silent, so two encoders are never interleaved.
#pragma once

#include <string>
#include <vector>

#include "media/hls_playlist.h"
#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// Further segments wait at their origin.
constexpr int max_staged_segments = 64;
constexpr std::size_t max_path_bytes = 256;

enum class drop_cause : std::uint8_t { standby, second_rendition, separate_audio, too_late, no_init };

struct dropped_segment {
  std::uint64_t id = 0;
  std::string path;
  drop_cause cause = drop_cause::standby;
};

/// All but its id, path, times, origin and delay.
staged_segment describe_segment(std::string hash, std::string_view bytes);

/// False if it says nothing new.
bool add_playlist(encoder_state& state, std::string_view path, const media::hls_playlist& playlist,
                  millis arrived_ms);

/// Draws the consequences of what has been added, and of the time. Returns the segments that will not be
/// sealed, apart from duplicates.
std::vector<dropped_segment> settle(encoder_state& state, millis now_ms);

/// Whether this init is of sound alone, in a match that has pictures.
bool is_separate_audio(const encoder_state& state, const encoder_init& init);

}  // namespace touchline::origin::encoder
