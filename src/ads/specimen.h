// Chooses the parts of a running match that an ad is encoded to go with.
#pragma once

#include <map>
#include <set>

#include "ads/preparation.h"
#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::ads {

/// Enough to tell the usual length of a segment, and the loudness.
constexpr segment_number specimen_segments = 15;

/// Whether the match's creatives were encoded for segments that long. False if it has had none.
bool is_encoded_for(const model::advertising& all, double segment_s);

/// By hash. Null for one that could not be read.
using blob_table = std::map<std::string, shared_bytes>;

class specimen_order {
 public:
  /// There is at least one seal.
  specimen_order(const model::catalogue& choices, std::vector<model::seal> recent);

  /// The newest seal of the usual length, and among those one in which no track was filled in. Once the match
  /// has a creative, the usual length is the one that it was encoded for.
  [[nodiscard]] const model::seal& usual() const { return usual_; }
  /// False while further segments could show that another length is the usual one.
  [[nodiscard]] bool is_settled() const { return settled_; }
  [[nodiscard]] std::set<std::string> blobs() const;
  /// Throws if a blob is missing.
  [[nodiscard]] match_specimen assemble(const blob_table& read) const;

 private:
  bool takes_bands_;
  bool settled_ = false;
  model::seal usual_;
  std::vector<track_id> tracks_;
  track_id sound_track_ = 0;  // the first commentary, or else the picture's file
  /// For that track and each further commentary, the seals in which it has the same format as in the usual
  /// one.
  std::map<track_id, std::vector<model::seal>> heard_;
};

}  // namespace touchline::ads
