// One run: an audience joins, the network is calm for a while, faults follow each other, and all is judged.
#pragma once

#include <ostream>

#include "many_edges/edge_network.h"

namespace touchline::testing {

struct story {
  network_shape shape;
  std::uint32_t viewers = 0;  // for each edge
  double stock_share = 0.667;
  bool starved_throughout = false;  // a fifth of the hosts
  std::vector<std::string> faults;  // see faults.cpp
  std::size_t row_s = 10;           // the most seconds in one row of the table
};

struct goal {
  std::string name;
  double worst = 0;
  double allowed = 0;

  [[nodiscard]] bool met() const { return worst <= allowed; }
};

struct verdict {
  std::vector<goal> goals;
  /// Answers and totals that break a promise other than 4, which nothing excuses.
  std::vector<std::string> wrong;
};

/// Writes a table as it goes. It stops early if the network has collapsed.
verdict play(const story& told, std::ostream& table);

}  // namespace touchline::testing
