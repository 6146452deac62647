// The overlay descriptors of one segment. All the work that depends on the language or on the stats layer is
// done once, here, so that a descriptor is a handful of copies.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "model/match.pb.h"
#include "model/types.h"
#include "overlay/phrases.h"

namespace touchline::overlay {

class descriptors {
 public:
  descriptors(const model::match_info& match, const model::seal& sealed);

  /// `choice` must be in the catalogue, or have a sponsor that the seal has a record of.
  [[nodiscard]] std::string of(combination choice) const;
  /// Its events' text is in English.
  [[nodiscard]] std::string plain(picture_choice picture = picture_choice::cards) const;
  [[nodiscard]] const phrasebook& book(std::size_t language) const { return *wordings_.at(language).book; }

 private:
  /// Empty in a match with no choice of picture.
  [[nodiscard]] std::string picture_member(picture_choice picture) const;

  struct wording {
    std::string language;  // as JSON
    std::shared_ptr<const phrasebook> book;
    std::string members;  // all that depends on neither the layer nor the sponsor
  };

  std::string head_;  // match, segment and time
  bool names_picture_;
  std::vector<wording> wordings_;  // by language
  std::string plain_members_;
  std::string tracking_;  // its status; empty while it is live
  std::vector<std::string> stats_;
  std::vector<std::string> layers_;    // by stats layer
  std::vector<std::string> sponsors_;  // `sponsor` and its details
};

/// The plain descriptor's score, teams, period and shoot-out, without the work of making the rest.
std::string plain_standing(const model::match_info& match, const model::seal& sealed);

/// Whether the match has ended, and if so its score, teams and shoot-out, as a descriptor has them.
std::string result_json(const model::match_info& match);

}  // namespace touchline::overlay
