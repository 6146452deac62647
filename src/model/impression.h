// What a receipt says: that one segment showed one sponsor to its session.
#pragma once

#include <utility>

#include "model/types.h"

namespace touchline {

/// Above every sponsor's index. From here on, an index stands for events of an ad (ads/tracking.h).
constexpr std::uint16_t first_ad_counter = 1000;

struct impression {
  segment_number segment = 0;
  std::uint16_t sponsor = 0;
  std::uint64_t version = 0;  // of the preferences that chose the sponsor. It may be dated.
};

/// Where the sponsor also depends on the viewer's country, one version can show two in the same segment. Such
/// a receipt's version is *dated*, in bits that no version uses, so that the first showing still counts.
namespace dated_version {

constexpr std::uint64_t flag = std::uint64_t{1} << 55;  // a receipt has 56 bits
constexpr std::uint64_t one_second = std::uint64_t{1} << 23;

/// A version has no room for a date once its shard has lost most of its disks.
constexpr std::uint64_t of(std::uint64_t version, std::uint32_t unix_s) {
  return version < one_second ? flag + (unix_s * one_second) + version : version;
}

/// The version, and its date or 0.
constexpr std::pair<std::uint64_t, std::uint64_t> parts_of(std::uint64_t version) {
  const bool dated = (version & flag) != 0;
  return {dated ? version % one_second : version, dated ? (version - flag) / one_second : 0};
}

}  // namespace dated_version
}  // namespace touchline
