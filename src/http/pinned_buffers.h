// A census of the shared buffers in connections' unsent responses. One that a cache also holds costs the
// server nothing. One that only such responses keep alive is *pinned*, and its holders share its cost.
// That goes by its count of references, so each loop must have its own (util::own_reference).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "http/server_group.h"
#include "util/types.h"

namespace touchline::http {

class accepted_connection;

class pinned_buffers {
 public:
  struct holder {
    accepted_connection* connection = nullptr;
    std::size_t bytes = 0;
  };

  /// Once for each of the connection's references, with one connection's calls together.
  void add(accepted_connection& connection, const shared_bytes& buffer);
  /// Each with a count of 1.
  [[nodiscard]] server_group::pinned_counts pinned() const;
  /// Those that pin any, dearest first. `servers` is pinned(), with how many servers share the cost of each.
  [[nodiscard]] std::vector<holder> holders(const server_group::pinned_counts& servers) const;

 private:
  struct reference {
    accepted_connection* connection;
    const shared_bytes* buffer;
  };

  std::vector<reference> references_;
  absl::flat_hash_map<const std::string*, long> counts_;
};

}  // namespace touchline::http
