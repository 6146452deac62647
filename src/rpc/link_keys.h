// Each pair of nodes has a TLS pre-shared key of its own, so a node can prove only its own id.
//
//   node key of a          = HMAC(mesh key, a)
//   key between a and b    = HMAC(node key of a, b), where a <= b
//
// A node is given its node key, and the keys that it shares with lower ids. Ids only grow, so adding a
// machine changes nothing on the others, and no host needs the mesh key.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "util/types.h"

namespace touchline::rpc {

/// One node's keys under one mesh key.
struct link_keys {
  std::string mesh_key_id;  // public; it tells the two mesh keys of a rotation apart
  std::string node_key;
  std::vector<std::string> with_lower_ids;

  [[nodiscard]] std::string shared_with(node_id peer) const;
  bool operator==(const link_keys&) const = default;
};

/// What a caller offers in the handshake, in the clear, to name the key that it will prove.
struct link_identity {
  node_id node = 0;
  std::string mesh_key_id;

  [[nodiscard]] std::string text() const;
  static std::optional<link_identity> parse(std::string_view text);
};

/// Null if they are under other mesh keys.
const link_keys* find_link_keys(std::span<const link_keys> held, std::string_view mesh_key_id);

link_keys derive_link_keys(std::string_view mesh_key, node_id node);

}  // namespace touchline::rpc
