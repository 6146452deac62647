// Which of a break's segments a viewer has lately had from this machine with their ad, and which without.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "model/types.h"

namespace touchline::edge {

class ads_sent {
 public:
  enum class content : std::uint8_t { match, ad, slate };

  void note(segment_number number, bool sound, content had) {
    std::erase_if(sent_, [&](const entry& each) { return each.number == number && each.sound == sound; });
    if (sent_.size() == max_entries) {
      sent_.erase(sent_.begin());
    }
    sent_.push_back({number, sound, had});
  }

  /// A slate goes with either.
  [[nodiscard]] std::optional<bool> had_ad(segment_number number, bool sound) const {
    const auto found = std::ranges::find_if(sent_, [&](const entry& each) {
      return each.number == number && each.sound == sound && each.had != content::slate;
    });
    return found == sent_.end() ? std::nullopt : std::optional(found->had == content::ad);
  }

  [[nodiscard]] bool had_any(content wanted, segment_number first, segment_number end) const {
    return std::ranges::any_of(sent_, [&](const entry& each) {
      return each.had == wanted && each.number >= first && each.number < end;
    });
  }

 private:
  struct entry {
    segment_number number = 0;
    bool sound = false;
    content had = content::match;
  };
  /// Both tracks of a whole playlist, by which a player's sound can be ahead of its picture.
  static constexpr std::size_t max_entries = 64;

  std::vector<entry> sent_;
};

}  // namespace touchline::edge
