// What an origin knows of one of etcd's members.
#pragma once

#include <optional>
#include <string>

#include "util/types.h"

namespace touchline {

struct etcd_member {
  std::string name;  // its URL, if the etcd is not the cluster's own
  /// When the newest read that it answered was sent, by the running clock.
  std::optional<millis> answered_ms;
};

}  // namespace touchline
