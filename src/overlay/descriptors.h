// The overlay descriptors of one segment. All the work that depends on the language or on the stats layer is
// done once, here, so that a descriptor is a handful of copies.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "model/match.pb.h"
#include "model/types.h"
#include "overlay/phrases.h"

namespace touchline::overlay {

class descriptors {
 public:
  descriptors(const model::match_info& match, const model::seal& sealed);

  /// `choice` must be in the catalogue.
  [[nodiscard]] std::string of(combination choice) const;
  /// Its events' text is in English.
  [[nodiscard]] std::string plain() const;

 private:
  model::catalogue choices_;
  std::string head_;                                 // match, segment and time
  std::string standing_;                             // feed_seq and score
  std::vector<const phrasebook*> books_;             // by language
  std::map<const phrasebook*, std::string> events_;  // languages can share a book
  std::vector<std::string> layers_;                  // by stats layer
};

}  // namespace touchline::overlay
