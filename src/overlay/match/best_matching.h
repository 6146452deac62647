// A bipartite matching of the greatest total weight.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace touchline::overlay {

/// For one row: the weight, above 0, of each column that it may have.
using matching_row = std::map<std::size_t, std::int64_t>;

/// The row of each column that has one.
std::map<std::size_t, std::size_t> best_matching(const std::vector<matching_row>& rows);

}  // namespace touchline::overlay
