// What the encoders' own playlists have said. Tracks that share a folder can be alike in every box, so only a
// playlist can say which init a segment goes with, and only a master playlist which language that is.
#pragma once

#include <string>
#include <vector>

#include "media/dash_manifest.h"
#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// These three are false if they are told nothing new, which spares a write for most files.
bool add_left_out(encoder_state& state, const std::set<std::string>& things);
bool add_playlist(encoder_state& state, std::string_view path, const media::hls_playlist& playlist,
                  millis arrived_ms);
bool add_manifest(encoder_state& state, std::string_view path,
                  const std::vector<media::dash_representation>& manifest, millis arrived_ms);

/// The path of the init that a playlist or its own upload names for the segment, or null.
const std::string* listed_init_path(const encoder_state& state, const staged_segment& segment);

/// Whether several tracks are known to be uploaded to this file's folder.
bool shares_folder(const encoder_state& state, std::string_view path);

/// Whether `to` is `from` with one number in it raised by `step`. That predicts what a playlist will say.
bool counts_on(std::string_view from, std::string_view to, std::int64_t step);

/// The entries of master playlists for the track with this init. Any that leave it out come last.
std::vector<const encoder_playlist*> master_entries(const encoder_state& state, const encoder_init& init);

}  // namespace touchline::origin::encoder
