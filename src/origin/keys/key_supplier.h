// Where an origin gets content keys. They leave here wrapped.
#pragma once

#include <optional>

#include "cluster/config/secrets.h"
#include "model/match.pb.h"

namespace touchline::origin {

class key_supplier {
 public:
  explicit key_supplier(const cluster::keys& secrets) : secrets_(secrets) {}

  /// A key to follow `current`, if one can be had without waiting.
  std::optional<model::content_key> offer(const model::match_info& match, const model::content_key& current);
  /// Not if its wrapping key has been retired by force, or is another cluster's.
  [[nodiscard]] bool can_unwrap(const model::content_key& key) const;

 private:
  const cluster::keys& secrets_;
};

}  // namespace touchline::origin
