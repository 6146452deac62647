// Which of a break's segments a viewer has lately had from this machine with their ad, and which without.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "model/types.h"

namespace touchline::edge {

class ads_sent {
 public:
  void note(segment_number number, bool sound, bool with_ad) {
    std::erase_if(sent_, [&](const entry& each) { return each.number == number && each.sound == sound; });
    if (sent_.size() == max_entries) {
      sent_.erase(sent_.begin());
    }
    sent_.push_back({number, sound, with_ad});
  }

  [[nodiscard]] std::optional<bool> had_ad(segment_number number, bool sound) const {
    const auto found = std::ranges::find_if(
        sent_, [&](const entry& each) { return each.number == number && each.sound == sound; });
    return found == sent_.end() ? std::nullopt : std::optional(found->with_ad);
  }

  [[nodiscard]] bool missed_any(segment_number first, segment_number end) const {
    return std::ranges::any_of(
        sent_, [&](const entry& each) { return !each.with_ad && each.number >= first && each.number < end; });
  }

 private:
  struct entry {
    segment_number number = 0;
    bool sound = false;
    bool with_ad = false;
  };
  /// Both tracks of a whole playlist, by which a player's sound can be ahead of its picture.
  static constexpr std::size_t max_entries = 64;

  std::vector<entry> sent_;
};

}  // namespace touchline::edge
