// Checks what is particular to a ladder: that video is one of the published renditions, that a commentary is
// the one that was asked for, and that viewers who share a choice get the same band for it. A decoded sample
// (picture_check.h) therefore vouches for many answers. It has no socket and no clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "pixels/layout.h"
#include "rehearsal/checker/ad_checker.h"
#include "rehearsal/checker/match_key.h"
#include "rehearsal/scenario/scenario.h"

namespace touchline::rehearsal {

struct sampled_answer {
  std::string label;
  std::string init;
  shared_bytes video;
  std::string descriptor;  // empty for ads
  std::uint64_t base_pictures = 0;
  segment_number number = 0;
  bool clean = false;  // its slices are known to be those published, so it need only decode

  [[nodiscard]] bool is_ad() const { return descriptor.empty(); }
  /// Decodes it. Unless `whole`, the key frame is enough of the match's video.
  [[nodiscard]] std::optional<violation> check(bool whole) const;
};

/// Times are by the coordinator's clock.
struct commentary_answer {
  std::string_view session;  // must outlive the checker
  segment_number number = 0;
  std::uint32_t commentary = 0;
  node_index node = unknown_node;
  int status = 0;  // 0 if the viewer gave up
  std::uint64_t digest = 0;
  millis wanted_ms = 0;
  millis received_ms = 0;
  std::string sound;  // kept only where there are breaks
};

class track_checker {
 public:
  track_checker(const name_table& names, const match_facts& facts, counters& results, ladder_settings ladder)
      : names_(names), facts_(facts), results_(results), ladder_(std::move(ladder)) {}

  /// Once for each distinct overlay whose descriptor is right. Sets its `rendition`.
  std::optional<violation> check_video(cached_overlay& overlay, const wire::segment& published);
  /// For each answer that names ads, in place of that.
  std::optional<violation> check_ads(cached_overlay& overlay, const ad_window& due, std::uint32_t rendition,
                                     const wire::segment& published);
  /// Offers the overlay for decoding, if its video was kept.
  void sample(cached_overlay& overlay, const wire::segment& published, const std::string& label);
  std::vector<sampled_answer> take_samples() { return std::exchange(samples_, {}); }

  /// The initialisation segment of a rendition or a commentary. `key` is null unless the match is encrypted.
  void take_init(track_id track, std::string_view bytes, const match_key* key, node_index node);
  void take_commentary(commentary_answer answer) { commentaries_.push_back(std::move(answer)); }
  /// Checks those whose segments are known to have been published.
  void check_commentaries(bool publishing_ended);
  [[nodiscard]] bool idle() const { return commentaries_.empty(); }
  void forget_before(segment_number number) {
    bands_.erase(bands_.begin(), bands_.lower_bound(number));
    ads_.forget_before(number);
  }

 private:
  /// A rendition, a column, and the choices that the column depends on.
  using band_key = std::tuple<std::uint32_t, std::size_t, std::uint64_t>;

  /// The renditions come first, and then the commentaries.
  [[nodiscard]] const std::string& published_init(std::size_t track) const;
  const pixels::layout& layout_of(std::uint32_t rendition);
  std::optional<violation> compare_bands(const cached_overlay& overlay, segment_number number);
  std::optional<violation> check_commentary(const commentary_answer& answer);

  const name_table& names_;
  const match_facts& facts_;
  counters& results_;
  ladder_settings ladder_;
  std::map<std::uint32_t, pixels::layout> layouts_;  // by rendition
  ad_checker ads_{facts_};
  std::map<segment_number, absl::flat_hash_map<band_key, std::uint64_t>> bands_;
  std::deque<commentary_answer> commentaries_;
  std::vector<sampled_answer> samples_;
};

}  // namespace touchline::rehearsal
