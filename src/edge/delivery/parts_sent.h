// What this machine has sent a viewer of the segment that it is fetching in parts. That decides which part
// must draw the bands again, which sponsor the segment earns for, and whether its receipt is still owed.
#pragma once

#include <optional>

#include "feed/follower.h"
#include "model/ad_window.h"
#include "model/impression.h"

namespace touchline::edge {

/// One part of a segment, as it is about to be sent.
struct shown_part {
  segment_number segment = 0;
  std::uint16_t part = 0;              // counted from 1
  std::optional<combination> variant;  // nothing if it is plain
  ad_window ads;
  bool clean = false;
};

class parts_sent {
 public:
  [[nodiscard]] bool has_sent(segment_number segment, int part) const {
    return is_of(segment) && part <= newest_;
  }
  /// Whether the player is sure to have this part's bands from the parts before it. Once it is not, it stays
  /// so for the rest of the segment, since a part that was sent may not have arrived. An ad's lead-in
  /// can be seen, so only one part has it, however often that is asked for.
  [[nodiscard]] bool has_bands_of(const shown_part& next) const;
  /// Nothing unless this machine has sent some of that segment.
  [[nodiscard]] std::optional<ad_window> ads_in(segment_number segment) const {
    return is_of(segment) ? std::optional(ads_) : std::nullopt;
  }
  /// Likewise, whether that was of the clean base.
  [[nodiscard]] std::optional<bool> clean_in(segment_number segment) const {
    return is_of(segment) ? std::optional(clean_) : std::nullopt;
  }

  void add(const feed::match& match, const shown_part& sent);
  /// Whether that part's sponsor has been in the picture since the segment's first part.
  [[nodiscard]] bool had_sponsor_throughout(const shown_part& sent) const;
  /// That part went without a receipt. It has earned this if it proves to have been the segment's last.
  void owe(const shown_part& sent, const impression& earned);
  /// What the segment before this one earned, if it closed only after its last part had been sent.
  [[nodiscard]] std::optional<impression> owed_before(const feed::match& match, segment_number segment) const;
  /// The same for a match's last segment, which nothing follows. The player asks for its last part again.
  [[nodiscard]] std::optional<impression> owed_at_end(const feed::match& match,
                                                      const shown_part& again) const;

 private:
  [[nodiscard]] bool is_of(segment_number segment) const { return newest_ != 0 && segment == segment_; }

  segment_number segment_ = 0;
  std::uint16_t newest_ = 0;   // the highest part; 0 before any
  std::uint16_t lead_in_ = 0;  // the ad's latest part that needed no earlier one; 0 if none
  std::optional<combination> variant_;
  ad_window ads_;
  bool clean_ = false;
  bool unbroken_ = false;                 // every part so far was sent from here, in order, with `variant_`
  std::optional<std::uint16_t> sponsor_;  // that the first part showed, unless a later one did not
  std::optional<impression> owed_;        // for `newest_`
  std::optional<impression> owed_before_;
};

}  // namespace touchline::edge
