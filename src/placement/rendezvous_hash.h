// Consistent hashing with bounded loads, without a ring. Each key ranks every machine and every site by a
// hash of its own (rendezvous hashing), so the overflow of a full or dead one scatters over all the others
// instead of landing on its successor. The lowest rank comes first.
//
// Invariant: a rank depends on one key and one candidate, so adding or removing a candidate never reorders
// the rest.
#pragma once

#include <cstdint>

#include "util/types.h"

namespace touchline::placement {

/// A machine comes first for a share of the keys that is in proportion to its weight.
double machine_rank(std::uint64_t key, node_id machine, std::uint32_t weight);

/// Nearer sites come first, shuffled so that none is passed over for one more than twice as far.
double site_rank(std::uint64_t key, site_id site, double round_trip_ms);

/// The bound of Mirrokni, Thorup and Zadimoghaddam: (1 + epsilon) times a machine's part of the site's
/// viewers and one more, rounded up. The shares add up to more than the viewers, so some machine is always
/// under its own.
std::uint32_t fair_share(std::uint32_t site_viewers, std::uint32_t weight, std::uint32_t site_weight);

}  // namespace touchline::placement
