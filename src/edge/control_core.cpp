#include "edge/control_core.h"

namespace touchline::edge {

control_core::control_core(control_context context) : context_(std::move(context)) {
  slow_.watch([this, told = std::optional<std::uint32_t>()]() mutable {
    if (const auto kept = slow_.viewers_to_keep(); std::exchange(told, kept) != kept) {
      load_.keep_at_most(kept);
    }
  });
}

}  // namespace touchline::edge
