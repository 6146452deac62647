// Which track each uploaded file of subtitles is of. Its bytes cannot say, so a header, a playlist or the
// names of the track's earlier files must. Its cues then wait in that *source* until their video is sealed.
#pragma once

#include "media/hls_playlist.h"
#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// Of all that waits. It is part of the video head, which every seal writes.
constexpr std::size_t max_subtitle_bytes = std::size_t{128} << 10;

struct subtitle_label {
  std::optional<model::track> stated;  // by Touchline-Subtitles
  std::string init_path;               // by Touchline-Init
  bool in_order = false;
};

void add_subtitle_init(encoder_state& state, const std::string& path, const media::init_info& init);
/// The file must be readable.
void add_subtitle_file(encoder_state& state, subtitle_file file, const subtitle_label& label = {});

/// A master playlist has named the playlist at that path.
void add_subtitle_track(encoder_state& state, std::string_view path, millis arrived_ms);
/// Whether the media playlist at that path, which lists these files, is one of subtitles.
bool lists_subtitles(const encoder_state& state, std::string_view path, const std::string& init_path,
                     const std::vector<std::string>& files);
/// False if it says nothing new.
bool add_subtitle_playlist(encoder_state& state, std::string_view path, const std::string& init_path,
                           const std::vector<std::string>& files, millis arrived_ms);

/// Whether it is of the encoder whose video was sealed last.
bool is_live(const encoder_state& state, const subtitle_source& source);
model::track describe_subtitles(const encoder_state& state, const subtitle_source& source);

}  // namespace touchline::origin::encoder
