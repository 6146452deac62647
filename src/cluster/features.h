// What a node of an earlier release would misread, and the *floor*: the features that every node must have.
//
// The cluster map stores the floor, and it only rises. Nothing uses a feature until the floor has it, and the
// mesh gives no link to a node whose release is below the floor. So a node that is silent decides nothing.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "cluster/config/secrets.h"
#include "cluster/map.pb.h"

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
  stated_features = 10,  // its hello on the mesh says which features it has
  unknown_countries = 11,
  archive_folders = 12,  // a match's folder in the bucket has a random name
  count,                 // stays last
};

/// One bit for each feature.
using feature_set = std::uint64_t;

constexpr feature_set bit_of(feature one) {
  return feature_set{1} << static_cast<unsigned>(one);
}

constexpr feature_set release_features = bit_of(feature::count) - 1;
/// Those of 0.6.0, the last release that neither states its features in a hello nor stores a floor.
constexpr feature_set unstated_features = bit_of(feature::stated_features) - 1;
/// Those of this release that need no secret.
constexpr feature_set keyless_features = release_features & ~bit_of(feature::protection);

inline feature_set own_features(const keys& secrets) {
  return secrets.wrapping_keys.empty() ? keyless_features : release_features;
}

inline bool is_in_floor(const cluster_map& map, feature wanted) {
  return (map.feature_floor() & bit_of(wanted)) != 0;
}

/// The floor. Until an upgrade has stored the first, whatever worked in 0.6.0 goes on working.
inline feature_set common_features(const cluster_map& map) {
  return map.has_feature_floor() ? map.feature_floor() : unstated_features;
}

inline bool all_nodes_have(const cluster_map& map, feature wanted) {
  return (common_features(map) & bit_of(wanted)) != 0;
}

/// The map as etcd holds it. An origin that the mesh refuses can still reach etcd, and would declare dead all
/// those that it cannot hear. So once the floor is above 0.6.0, the map begins with a byte that no message
/// can.
inline std::string stored_form(const cluster_map& map) {
  return std::string(is_in_floor(map, feature::stated_features) ? 1 : 0, '\0') + map.SerializeAsString();
}

/// False if it is corrupt, or its floor is above this release.
inline bool parse_stored(const std::string& stored, cluster_map& map) {
  return map.ParseFromString(stored.substr(stored.starts_with('\0') ? 1 : 0)) &&
         (map.feature_floor() & ~release_features) == 0;
}

struct feature_refusal {
  int status = 0;  // 0 if the feature may be used; 503 if a node has yet to be heard; otherwise 409
  std::string text;

  explicit operator bool() const { return status != 0; }
};

using feature_check = std::function<feature_refusal(feature)>;

}  // namespace touchline::cluster
