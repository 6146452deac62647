// A source that every viewer gets as the encoder made it, such as a commentary.
#pragma once

#include "render/compositor.h"

namespace touchline::render {

class untouched_source final : public prepared_source {
 public:
  explicit untouched_source(shared_bytes base) : base_(std::move(base)) {}

  [[nodiscard]] buffer_chain render(combination /*variant*/) const override { return {base_}; }
  [[nodiscard]] buffer_chain plain() const override { return {base_}; }
  [[nodiscard]] bool only_joins(combination /*variant*/) const override { return true; }

 private:
  shared_bytes base_;
};

}  // namespace touchline::render
