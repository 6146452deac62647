// Puts the overlay in front of the untouched base as timed metadata, at the cost that the match declares.
#pragma once

#include "render/compositor.h"

namespace touchline::render {

class metadata_compositor final : public compositor {
 public:
  std::shared_ptr<const prepared_source> prepare(const source_key& key, const model::match_info& match,
                                                 const model::seal& sealed, shared_bytes base) override;
};

}  // namespace touchline::render
