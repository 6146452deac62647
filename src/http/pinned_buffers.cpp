#include "http/pinned_buffers.h"

#include <algorithm>

namespace touchline::http {

void pinned_buffers::add(accepted_connection& connection, const shared_bytes& buffer) {
  references_.push_back({&connection, &buffer});
  ++counts_[buffer.get()];
}

server_group::pinned_counts pinned_buffers::pinned() const {
  server_group::pinned_counts found;
  for (const auto& [connection, buffer] : references_) {
    if (counts_.at(buffer->get()) >= buffer->use_count()) {
      found[buffer->get()] = 1;
    }
  }
  return found;
}

std::vector<pinned_buffers::holder> pinned_buffers::holders(
    const server_group::pinned_counts& servers) const {
  std::vector<holder> found;
  for (const auto& [connection, buffer] : references_) {
    const auto sharing = servers.find(buffer->get());
    if (sharing == servers.end()) {
      continue;
    }
    if (found.empty() || found.back().connection != connection) {
      found.push_back({connection});
    }
    found.back().bytes +=
        (*buffer)->size() / sharing->second / static_cast<std::size_t>(counts_.at(buffer->get()));
  }
  std::ranges::sort(found, std::greater(), &holder::bytes);
  return found;
}

}  // namespace touchline::http
