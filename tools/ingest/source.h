// What the input holds when it starts.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/match.pb.h"

namespace touchline::ingest {

/// Rungs and commentaries together. An origin takes no more.
constexpr std::size_t max_tracks = 16;

struct frame_rate {
  std::int64_t frames = 25;
  std::int64_t seconds = 1;

  [[nodiscard]] double value() const { return static_cast<double>(frames) / static_cast<double>(seconds); }
};

/// What an audio stream says of itself.
struct sound_label {
  std::string language;                   // empty if it does not say
  std::optional<model::track_role> role;  // nothing until there has been a stream

  bool operator==(const sound_label&) const = default;
};

struct source_info {
  double width = 0;  // as displayed, in square pixels
  int height = 0;
  frame_rate rate;
  std::vector<sound_label> sounds;
  bool live = false;        // so more streams may come
  bool rate_known = false;  // otherwise the picture had not started, and `rate` is a guess
  model::video_range range = model::sdr_range;
};

/// Shaped like a BCP 47 tag or an ISO 639-2 code, and so safe in a muxer's options and in a playlist.
bool is_language_tag(std::string_view text);
/// The language that a source's tag names. Empty if it names none.
std::string stated_language(std::string_view tag);

/// The commentaries that are to be filled. Nothing stands for one for each audio stream.
using wanted_commentaries = std::optional<std::vector<sound_label>>;

/// Whether the stream says nothing that sets it apart from that commentary.
bool may_fill(const sound_label& commentary, const sound_label& stream);
/// For each audio stream, the commentary that it fills, if any: of those that it may, the one that has most
/// in common with it, or else the first.
std::vector<std::optional<std::size_t>> match_commentaries(const std::vector<sound_label>& commentaries,
                                                           const std::vector<sound_label>& streams);
/// What later streams must fill, once the first have filled `wanted` in order.
std::vector<sound_label> commentaries_after(const wanted_commentaries& wanted,
                                            std::vector<sound_label> first);
/// With what `more` says, where `label` says nothing.
sound_label completed(sound_label label, const sound_label& more);

// Phrases for what is left out.
constexpr const char* further_video = "further video streams";
constexpr const char* further_sound = "further audio streams";

}  // namespace touchline::ingest
