// Puts a viewer's own few hundred bytes in front of a shared composite. This runs once a viewer a segment.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "edge/services.h"

namespace touchline::edge {

/// `{"version":0,"language":"es","stats":"radar","sponsor":"aurora"}`
std::string preferences_json(const feed::match& match, const ledger::preferences& chosen);

class segment_writer {
 public:
  segment_writer(const credentials& signer, ledger::sessions& sessions)
      : signer_(signer), sessions_(sessions) {}

  /// `chosen` is empty only in a plain segment. The answer's views last until the next call.
  net::response segment(const seat& viewer, const feed::match& match, const feed::held_seal& held,
                        const std::optional<ledger::preferences>& chosen, bool plain);
  /// The 204 for a wait that has run out.
  net::response nothing_yet(const seat& viewer);

 private:
  void append_confirmed(const seat& viewer);

  const credentials& signer_;
  ledger::sessions& sessions_;
  // Viewers of one combination are written one after another, so the last one's text usually fits.
  std::pair<match_id, combination> described_;
  std::string choice_members_;
  std::vector<segment_number> confirmed_;
  std::string json_;
  std::string box_;
  std::string headers_;
};

}  // namespace touchline::edge
