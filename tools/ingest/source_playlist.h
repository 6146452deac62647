// What a client needs of a source's HLS playlist (RFC 8216) in order to fetch its video. URIs are as written.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "ingest/source.h"
#include "media/splice.pb.h"

namespace touchline::ingest {

struct byte_range {
  std::int64_t offset = 0;
  std::int64_t length = 0;

  bool operator==(const byte_range&) const = default;
};

/// Of AES-128.
struct hls_key {
  std::string uri;
  std::string iv;  // 16 bytes, or empty if a segment's number serves
};

struct hls_resource {
  std::string uri;
  std::optional<byte_range> range;
  std::shared_ptr<const hls_key> key;
};

struct listed_segment {
  std::int64_t number = 0;
  std::int64_t duration_us = 0;
  hls_resource media;
  std::shared_ptr<const hls_resource> init;
  bool discontinuity = false;
  bool gap = false;                    // it has no file
  std::vector<media::splice> splices;  // their times are from its start
};

struct media_playlist {
  std::vector<listed_segment> segments;
  bool ended = false;
  std::set<std::string> left_out;
};

/// Throws if the segments are encrypted in a way that cannot be undone.
media_playlist read_media_playlist(std::string_view text);

struct sound_rendition {
  std::string uri;  // empty if it is in the picture's segments
  sound_label label;
};

/// A master playlist's largest variant.
struct chosen_variant {
  std::string uri;
  std::vector<sound_rendition> sounds;
  std::vector<std::string> sound_only_uris;  // other variants, for a picture that turns out to have no sound
  std::vector<std::string> subtitle_tags;
  std::set<std::string> left_out;
};

/// Nothing unless the text is a master playlist.
std::optional<chosen_variant> choose_variant(std::string_view text);

}  // namespace touchline::ingest
