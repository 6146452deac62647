// Encrypts fMP4 by the `cbcs` scheme. Every track of picture or sound is encrypted, or the call throws
// `unsupported`. Lengths, slice headers, captions and `emsg` boxes stay clear, as does any track of text or
// data.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "media/cenc/cbcs.h"
#include "model/match.pb.h"

namespace touchline::media::cenc {

/// Finds what the scheme protects in the samples that go with one clear initialisation segment.
class sample_mapper {
 public:
  explicit sample_mapper(std::string_view init);

  /// Nothing if the track stays clear. It reads only bytes that stay clear, so the sample may be encrypted.
  [[nodiscard]] std::optional<subsample_map> map(std::uint32_t track_id, std::string_view sample) const;

 private:
  struct track {
    bool encrypted = false;
    /// How much of a NAL unit stays clear. Null for sound.
    std::function<std::size_t(std::string_view nal)> clear_bytes;
  };

  std::map<std::uint32_t, track> tracks_;
};

/// `segment` may be one part. Parts that are encrypted and then joined are the same as their segment,
/// encrypted.
std::string encrypt_segment(std::string_view init, std::string_view segment, const cipher_key& secret);

/// The reverse, by the segment's own tables, which it loses.
std::string decrypt_segment(std::string_view segment, const cipher_key& secret);

/// The fields that a `tenc` box shares with an entry of a `seig` group.
std::string key_description(const model::content_key& key, bool is_picture);

/// The initialisation segment for what is encrypted under that key, with each of its systems' `pssh` boxes.
std::string protect_init(std::string_view init, const model::content_key& key);

/// Nothing if the initialisation segment can be encrypted, with that segment if one is given. Otherwise, a
/// message for its publisher.
std::optional<std::string> check_encryptable(std::string_view init,
                                             std::optional<std::string_view> segment = {});

}  // namespace touchline::media::cenc
