// A census of the shared buffers in connections' unsent responses. One that a cache also holds costs the
// server nothing. One that only such responses keep alive is *pinned*, and its holders share its cost.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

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
  /// Those that pin any, dearest first.
  [[nodiscard]] std::vector<holder> holders() const;

 private:
  struct reference {
    accepted_connection* connection;
    const shared_bytes* buffer;
  };

  std::vector<reference> references_;
  absl::flat_hash_map<const std::string*, long> counts_;
};

}  // namespace touchline::http
