// What the input holds when it starts.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::ingest {

/// Rungs and commentaries together. An origin takes no more.
constexpr std::size_t max_tracks = 16;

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
/// The language that a source's tag names. Empty if it names none.
std::string stated_language(std::string_view tag);

/// The language of each commentary that is to be filled, which may be empty. Nothing stands for one
/// commentary for each audio stream.
using wanted_commentaries = std::optional<std::vector<std::string>>;

/// For each audio stream, the commentary that it fills, if any: the one of its language, or else the first
/// that is not of another. Both are given by their languages.
std::vector<std::optional<std::size_t>> match_commentaries(const std::vector<std::string>& commentaries,
                                                           const std::vector<std::string>& streams);
/// What later streams must fill, once the first have filled `wanted` in order.
std::vector<std::string> commentaries_after(const wanted_commentaries& wanted,
                                            std::vector<std::string> first);

// Phrases for what is left out.
constexpr const char* further_video = "further video streams";
constexpr const char* further_sound = "further audio streams";
constexpr const char* unlabelled_description = "the label of audio description (offered as a commentary)";

}  // namespace touchline::ingest
