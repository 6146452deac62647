// The bases in one upload (pixels/further_bases.h). Those of a whole segment become blobs of their own, so
// that a site fetches only what its viewers need. Parts are sealed and shipped as they came.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/further_bases.h"
#include "origin/blobs/local_blob_store.h"

namespace touchline::origin {

struct uploaded_bases {
  static uploaded_bases of(std::string segment, std::uint32_t planned_parts);
  static uploaded_bases in_parts(blob parts);

  [[nodiscard]] const blob& usual() const { return blobs.front(); }

  std::vector<blob> blobs;           // to be stored
  model::further_base_list further;  // for the seal
  /// For a 422. Those that stay in parts are checked with the bands, once the init is known.
  std::optional<std::string> refusal;
};

/// Without any further bases that it carries, which are no part of its bit rate.
std::size_t usual_size(std::string_view segment);

}  // namespace touchline::origin
