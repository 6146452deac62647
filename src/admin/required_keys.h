// Whether a node has missed a rotation of the keys. Such a node would sign what the others refuse, refuse
// what they sign, and accept retired tokens, so it takes no viewer and judges no token until it has its keys.
// One that lacks only a `finish` has all that the others use, and retires the old value by itself.
#pragma once

#include <algorithm>
#include <map>
#include <string_view>

#include "admin/status.pb.h"
#include "cluster/config/secrets.h"
#include "util/types.h"

namespace touchline::admin {

constexpr std::string_view retired_keys_problem =
    "This node has missed a rotation of the keys. Copy its host's keys folder to it again.";

class required_keys {
 public:
  explicit required_keys(cluster::keys& own) : own_(own) {}

  /// An origin has said what its `keys::required_generation` and `keys::finished_secret` are.
  void hear(node_id origin, const status_report& said) {
    by_origin_[origin] = said.required_keys_generation();
    if (own_.generation == said.required_keys_generation()) {
      own_.drop_old_value(said.finished_secret());
    }
  }
  [[nodiscard]] bool missed() const {
    return std::ranges::any_of(by_origin_,
                               [this](const auto& each) { return own_.generation < each.second; });
  }

 private:
  cluster::keys& own_;
  std::map<node_id, std::uint32_t> by_origin_;
};

}  // namespace touchline::admin
