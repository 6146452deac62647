// The DRM systems that players can be sent to, and how HLS names each.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "model/match.pb.h"

namespace touchline::media::cenc {

struct drm_system {
  std::string_view name;  // in a catalogue
  std::string_view uuid;
  std::string_view key_format;
};

constexpr drm_system widevine{"widevine", "edef8ba9-79d6-4ace-a3c8-27dcd51d21ed",
                              "urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed"};
constexpr drm_system playready{"playready", "9a04f079-9840-4286-ab92-e65be0885f95",
                               "com.microsoft.playready"};
constexpr drm_system fairplay{"fairplay", "94ce86fb-07ff-4f43-adb8-93d2fa968ca2",
                              "com.apple.streamingkeydelivery"};
/// The W3C's. It is not DRM, since the page sees the key.
constexpr drm_system clear_key{"clearkey", "1077efec-c0b2-4d02-ace3-3c1e52e2fb4b", "org.w3.clearkey"};
inline constexpr std::array drm_systems{widevine, playready, fairplay, clear_key};

/// Of 16 bytes.
std::string to_uuid(std::string_view bytes);
/// Empty if it is not one.
std::string from_uuid(std::string_view text);

/// Those of an EXT-X-KEY tag.
std::string key_attributes(const model::drm_signal& signal, std::string_view key_id);

/// As far as a `pssh` box is enough: the URI is empty for FairPlay, or if the box is needed and is not one.
model::drm_signal signal_of(const drm_system& system, std::string_view key_id, std::string pssh = {});

}  // namespace touchline::media::cenc
