// The tracks that a viewer is offered, in the terms of no particular manifest format. Every choice of what to
// offer is made here, so that a format has only to print it.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "feed/follower.h"

namespace touchline::manifest {

struct bit_rates {
  std::uint64_t peak = 0;
  std::uint64_t mean = 0;  // the peak, if the encoder states none
};

/// A track that carries the overlay: a picture, or the first track of a match that has only sound.
struct rendition {
  track_id id = 0;
  model::track track;
  bit_rates rates;  // as viewers get it, with the overlay
};

struct commentary {
  std::optional<track_id> id;  // nothing for the sound in the renditions' own files
  model::track track;
  bool is_default = false;
};

/// Commentaries in one codec. A device that lacks the codec passes over the set, and still has the others.
struct sound_set {
  std::vector<commentary> commentaries;  // any default is first
  bit_rates rates;                       // of the heaviest
};

struct subtitle_choice {
  std::size_t index = 0;  // in the seals' subtitles
  model::track track;
  bool is_default = false;
};

struct presentation {
  std::vector<rendition> renditions;
  std::vector<sound_set> sounds;           // any of AAC is first, since every device has that
  std::vector<subtitle_choice> subtitles;  // any default is first
  std::uint32_t caption_channels = 0;
  std::optional<model::content_key> drm_key;  // the newest, if keys come from a key service
};

/// A bit for each track, and for each track of subtitles.
struct track_selection {
  std::uint64_t tracks = 0;
  std::uint64_t subtitles = 0;

  auto operator<=>(const track_selection&) const = default;
};

struct viewer_wishes {
  /// The nearest commentary and subtitles to it are the default, or else the encoder's own choice.
  std::string_view language;
  /// Renditions to leave out.
  std::function<bool(track_id)> withdrawn;
  /// Those to offer, whether or not the live encoder makes them.
  std::optional<track_selection> only;
  /// Unless it is the newest.
  const model::seal* as_of = nullptr;
};

presentation present(const feed::match& match, const viewer_wishes& viewer = {});

/// For a viewer who plays from that seal to the newest: the tracks that have something to play at both ends,
/// whether or not the live encoder makes them.
track_selection selection_from(const feed::match& match, const model::seal& first);

track_selection selection_of(const presentation& offered);

/// Of its own media. A player is told only once, perhaps while the match is still a card that takes no bits.
bit_rates rates_of(const model::track& track);

/// Whether viewers' languages can make a difference to the presentation.
bool depends_on_language(const feed::match& match);

/// `und` if it is not known.
std::string_view language_of(const model::track& track);

/// Where a track's files are under a session's URL, with any slash.
std::string folder_of(track_id id);

/// What viewers get for a published initialisation segment: with bands, the picture is taller. Null for null.
shared_bytes served_init(const model::catalogue& choices, shared_bytes published);

}  // namespace touchline::manifest
