// The tracks of a seal. A match with one track has none listed, and its seals' own fields are track 0. These
// functions hide that difference.
#pragma once

#include <string>
#include <vector>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::model {

/// These two are for anything that has a track_kind.
template <class Described>
bool is_video(const Described& one) {
  return one.kind() == video_track;
}
template <class Described>
bool is_audio(const Described& one) {
  return one.kind() == audio_track;
}

/// Its codecs, less whatever may differ between the renditions that one decoder moves among.
std::string codec_family(const track& one);

/// Whether a player of one can decode and show the other: they agree in kind, codec family and range, and in
/// whether they take bands.
bool same_format(const track& a, const track& b);

/// Whether they also serve the same purpose, so that one can stand in for the other.
bool are_like(const track& a, const track& b);

/// Whether those who chose `chosen` can play `other`, and would rather have it than nothing.
bool is_better_than_nothing(const track& chosen, const track& other);

/// Whether it is for those who cannot see or hear well. Nobody gets such a track without asking for it.
bool is_for_accessibility(const track& one);

/// A segment's bit rate. A very short one is mostly its key frame, so it is spread over a second.
std::uint64_t bits_per_s(std::size_t bytes, millis duration_ms);

/// Whether the seal knows the track, with or without media for it.
bool has_track(const seal& sealed, track_id id);

/// Sound in files of its own, which is the same for every viewer. Track 0 always carries the overlay.
bool is_separate_audio(const seal& sealed, track_id id);

/// Why the track has no bands, if its match has them. Empty if it has, or is sound.
const std::string& without_bands(const seal& sealed, track_id id);

bool has_bands(const catalogue& choices, const seal& sealed, track_id id);

/// The blobs that, joined, are the track's base. Empty if it has none for this number.
std::vector<std::string> base_hashes(const seal& sealed, track_id id);

/// The id under which the track's samples are in its base, if that is a multiplex, and otherwise 0.
std::uint32_t id_in_multiplex(const seal& sealed, track_id id);

/// Whether there is nothing for the track to play in that part, counted from 1, or in the segment for 0.
/// While track 0 is absent, its media are of a track unlike it, and only serve as the seal's base.
bool is_gap(const seal& sealed, track_id id, int part = 0);

/// For how long one track plays in the part, or is silent if that is a gap.
std::int64_t duration_us(const part& one, std::uint32_t id_in_multiplex);

/// The track must be known.
const std::string& init_hash(const seal& sealed, track_id id);

/// The seal as if this known track were the match's only one. It has no base_hash, except for track 0.
seal seal_of_track(const seal& sealed, track_id id);

/// Every base and initialisation segment of the listed tracks, once each, apart from the seal's base_hash.
std::vector<std::string> track_blobs(const seal& sealed);

}  // namespace touchline::model
