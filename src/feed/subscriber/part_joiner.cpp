#include "feed/subscriber/part_joiner.h"

#include <ranges>

namespace touchline::feed {

std::optional<std::string> join_parts(const blob_cache& blobs, const wire::update& update) {
  const model::seal& sealed = update.seals(0).sealed();
  std::string base;
  for (const model::part& part : sealed.parts() | std::views::take(update.omitted_parts())) {
    const shared_bytes bytes = blobs.find(part.hash());
    if (!bytes) {
      return std::nullopt;
    }
    base += *bytes;
  }
  base += update.last_parts();
  return base;
}

}  // namespace touchline::feed
