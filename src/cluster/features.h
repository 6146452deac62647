// What a node of an earlier release would misread. Each node reports the features that it has, and origins
// refuse a request that would use one until every node has it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "cluster/config/secrets.h"

namespace touchline::cluster {

/// Nodes exchange these numbers, so none is ever changed or used again. They are below 64.
// NOLINTNEXTLINE(readability-enum-initial-value): `count` follows the last
enum class feature : std::uint8_t {
  protection = 0,
  territories = 1,
  revocation_pages = 2,
  member_shards = 3,
  added_origins = 4,
  ads = 5,
  archive = 6,
  sponsorship = 7,  // packages, choosing no sponsor, marks, and viewers' profiles in the ledger
  looks = 8,
  named_events = 9,
  count,  // stays last
};

/// One bit for each feature.
using feature_set = std::uint64_t;

constexpr feature_set bit_of(feature one) {
  return feature_set{1} << static_cast<unsigned>(one);
}

/// Those of this release, less any that needs a secret which this node lacks.
inline feature_set own_features(const keys& secrets) {
  return (bit_of(feature::count) - 1) & ~(secrets.wrapping_keys.empty() ? bit_of(feature::protection) : 0);
}

struct feature_refusal {
  int status = 0;  // 0 if the feature may be used; 503 if a node has yet to be heard; otherwise 409
  std::string text;

  explicit operator bool() const { return status != 0; }
};

using feature_check = std::function<feature_refusal(feature)>;
/// At an edge: whether every node has the feature. Nothing until the origins have had time to say.
using feature_survey = std::function<std::optional<bool>(feature)>;

}  // namespace touchline::cluster
