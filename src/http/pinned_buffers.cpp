#include "http/pinned_buffers.h"

#include <algorithm>

namespace touchline::http {

void pinned_buffers::add(accepted_connection& connection, const shared_bytes& buffer) {
  references_.push_back({&connection, &buffer});
  ++counts_[buffer.get()];
}

std::vector<pinned_buffers::holder> pinned_buffers::holders() const {
  std::vector<holder> found;
  for (const auto& [connection, buffer] : references_) {
    const long count = counts_.at(buffer->get());
    if (count < buffer->use_count()) {
      continue;
    }
    if (found.empty() || found.back().connection != connection) {
      found.push_back({connection});
    }
    found.back().bytes += (*buffer)->size() / static_cast<std::size_t>(count);
  }
  std::ranges::sort(found, std::greater(), &holder::bytes);
  return found;
}

}  // namespace touchline::http
