// A rehearsal's creatives. Every picture has three grey bars, which say which ad it is, and which second
// of it. The pitch of the sound says the same.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::rehearsal {

struct marked_ad {
  std::uint32_t seconds = 0;
  std::string file;
};

struct ad_second {
  std::uint32_t creative = 0;
  std::uint32_t second = 0;
  auto operator<=>(const ad_second&) const = default;
};

std::string creative_name(std::size_t index);

/// Together they are longer than the break, so viewers get different ones. Throws if ffmpeg fails.
std::vector<marked_ad> encode_marked_ads(double break_s);

/// Decodes a key frame. Nothing if it is black. Throws media::unsupported if it is no picture of these ads.
std::optional<ad_second> read_ad_mark(std::string_view init, std::string_view key_frame);

/// 0 for the silence after the last ad.
long tone_hz_of(const std::optional<ad_second>& second);
/// The nearest of those tones to this sound.
long read_tone_hz(std::span<const float> levels, std::uint32_t sample_rate);

}  // namespace touchline::rehearsal
