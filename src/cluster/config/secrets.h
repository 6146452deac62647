// The secrets that a running node holds. While one is being rotated it has two values, and both are accepted.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/link_keys.h"

namespace touchline::cluster {

constexpr std::string_view retired_keys_problem =
    "This node has missed a rotation of the keys. Copy its host's keys folder to it again.";

/// A bearer token as its SHA-256 digests, which are enough to check it and not enough to present it.
struct accepted_tokens {
  std::vector<std::string> digests;
  bool switched = false;  // the second digest is the old value, which the next step retires

  [[nodiscard]] bool accepts(std::string_view token) const;
  [[nodiscard]] bool is_old_value(std::string_view token) const;
  bool operator==(const accepted_tokens&) const = default;
};

/// In each list, the value to sign with comes first.
struct keys {
  std::uint32_t generation = 0;  // rises with each step of a rotation
  /// A node whose keys are older lacks a secret that these use, or uses one that these refuse.
  std::uint32_t required_generation = 0;
  /// The secret whose old value the step after that generation retired, if it was a `finish`.
  std::string finished_secret;
  accepted_tokens publisher_token;
  accepted_tokens operator_token;
  accepted_tokens monitor_token;  // can only read
  accepted_tokens cdn_token;      // opens the shared route
  std::string cdn_secret;         // signs viewers' URLs at the CDN
  std::vector<std::string> member_secrets;
  std::vector<std::string> session_keys;  // 32 bytes each: they sign session URLs and receipts
  /// 32 bytes each: content keys are stored under them. Empty in a host's copy made by 0.5.0 or earlier.
  std::vector<std::string> wrapping_keys;
  std::vector<rpc::link_keys> link_keys;

  /// Does to a secret that has been switched what its `finish` does.
  void drop_old_value(std::string_view secret);
  bool operator==(const keys&) const = default;
};

}  // namespace touchline::cluster
