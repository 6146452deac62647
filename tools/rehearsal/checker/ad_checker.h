// Checks what viewers get in an ad break: that each second is the one that their own pod has there, by the
// mark in its picture and the pitch of its sound, and that it has the match's timing. Each second of each ad
// is decoded once in each track, and every other copy of it must have the same samples.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "model/ad_window.h"
#include "rehearsal/checker/marked_ads.h"
#include "rehearsal/checker/overlay_cache.h"

namespace touchline::rehearsal {

/// What a session's runs have in place of a sponsor's name.
constexpr std::string_view ad_run_name = "(ad)";

/// Empty if the session is to get the match.
ad_window ads_due(const match_facts& facts, std::string_view session, segment_number number);
/// With commas between them.
std::string names_of(const ad_window& window);

class ad_checker {
 public:
  explicit ad_checker(const match_facts& facts) : facts_(facts) {}

  /// The overlay has its `ad_video`.
  std::optional<violation> check_video(cached_overlay& overlay, const ad_window& due, std::string_view init,
                                       const wire::track& replaced);
  /// It rises when check_video() meets frames for the first time. That decodes only their key frame.
  [[nodiscard]] std::size_t seconds_seen() const { return seconds_.size(); }
  std::optional<violation> check_sound(std::string_view sound, const ad_window& due, std::string_view init,
                                       segment_number number, std::uint32_t commentary);
  void forget_before(segment_number number) {
    sounds_.erase(sounds_.begin(), sounds_.lower_bound({number, 0, {}}));
  }

 private:
  /// Nothing after the last ad.
  [[nodiscard]] std::optional<ad_second> second_due(const ad_window& due, std::uint32_t slot) const;
  /// Throws media::unsupported.
  std::optional<ad_second> identify(std::span<const std::string_view> frames, std::uint32_t rendition,
                                    std::string_view init);

  const match_facts& facts_;
  absl::flat_hash_map<std::uint64_t, std::optional<ad_second>> marks_;  // by a key frame's digest
  std::map<std::tuple<ad_second, std::uint32_t, std::size_t>, std::uint64_t>
      seconds_;  // also by rendition and number of frames
  std::map<std::tuple<segment_number, std::uint32_t, ad_window>, std::uint64_t> sounds_;
};

}  // namespace touchline::rehearsal
