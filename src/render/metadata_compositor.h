// Puts the overlay in front of the untouched base as timed metadata, at the cost that the match declares.
#pragma once

#include <map>

#include "overlay/part_proofs.h"
#include "render/compositor.h"

namespace touchline::render {

class metadata_compositor final : public compositor {
 public:
  std::shared_ptr<const prepared_source> prepare(const source_key& key, const model::match_info& match,
                                                 const model::seal& sealed, shared_bytes base) override;

 private:
  /// Null for a segment that came whole.
  std::shared_ptr<overlay::part_proofs> proofs_for(const source_key& key, const model::seal& sealed);

  /// Each lasts as long as a source of its segment does.
  std::map<source_key, std::weak_ptr<overlay::part_proofs>> proofs_;
};

}  // namespace touchline::render
