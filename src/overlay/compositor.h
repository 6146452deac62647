// A segment's overlay, as a pure function of (sealed segment, combination): the same bytes on every node.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "model/types.h"
#include "overlay/part_proofs.h"

namespace touchline::overlay {

/// Prepared once for a segment. Its methods may be called from many threads at once.
class compositor {
 public:
  /// The compositors of a segment and of its parts share `proofs`, so that no part is composited twice.
  /// `part` counts from 1, and `base` is then that part's bytes; 0 is the whole segment.
  compositor(const model::match_info& match, const model::seal& sealed, shared_bytes base,
             std::shared_ptr<part_proofs> proofs = nullptr, int part = 0);
  ~compositor();

  /// A composite is this emsg(overlay), followed by the base. This is the expensive call. `choice` must be in
  /// the catalogue.
  [[nodiscard]] std::string head(combination choice) const;
  [[nodiscard]] std::string composite(combination choice) const;
  /// The bytes of head(), for a composite that has no video. It takes the match's rounds whatever the base's
  /// size.
  [[nodiscard]] std::string box(combination choice) const;
  /// A composite with the plain descriptor, at one round.
  [[nodiscard]] std::string plain() const;
  /// The same without its base.
  [[nodiscard]] std::string plain_head() const;

 private:
  struct prepared;
  std::unique_ptr<const prepared> prepared_;
};

/// emsg(overlay) with the descriptor alone, for a segment that has its overlay in the picture.
std::string overlay_box(const model::seal& sealed, std::string_view descriptor, int part = 0);

/// Appends emsg(viewer) holding this JSON. It runs once a viewer a segment, so it allocates nothing.
void append_viewer_box(std::string& out, const model::seal& sealed, std::string_view viewer_json,
                       int part = 0);

}  // namespace touchline::overlay
