// Whether a node has missed a rotation of the keys. Such a node would sign what the others refuse, refuse
// what they sign, and accept retired tokens, so it takes no viewer and judges no token until it has its keys.
#pragma once

#include <algorithm>
#include <map>
#include <string_view>

#include "cluster/config/secrets.h"
#include "util/types.h"

namespace touchline::admin {

constexpr std::string_view retired_keys_problem =
    "This node has missed a rotation of the keys. Copy its host's keys folder to it again.";

class required_keys {
 public:
  explicit required_keys(const cluster::keys& own) : own_(own) {}

  /// An origin has said what its `keys::required_generation` is.
  void hear(node_id origin, std::uint32_t generation) { by_origin_[origin] = generation; }
  [[nodiscard]] bool missed() const {
    return std::ranges::any_of(by_origin_,
                               [this](const auto& each) { return own_.generation < each.second; });
  }

 private:
  const cluster::keys& own_;
  std::map<node_id, std::uint32_t> by_origin_;
};

}  // namespace touchline::admin
