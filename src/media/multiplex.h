// A *multiplex* is fMP4 whose tracks are a ladder's renditions and commentaries. It is uploaded, sealed and
// shipped as one stream, and viewers get each track as if it had been alone in its file.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::media {

/// Of every track that has been taken out, so that one rendition can follow another in a player.
constexpr std::uint32_t separate_track_id = 1;

struct separate_init {
  std::uint32_t id_in_multiplex = 0;
  bool video = false;
  std::string bytes;
};

/// One for each track of video or sound, in order, with video first. One with no id is left out.
std::vector<separate_init> split_init(std::string_view multiplex);

}  // namespace touchline::media
