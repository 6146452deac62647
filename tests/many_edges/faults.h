// What can go wrong in an edge_network, by name.
#pragma once

#include <span>

#include "many_edges/audience.h"

namespace touchline::testing {

struct fault {
  std::string_view name;
  std::size_t lasts_s = 0;  // after which those who were admitted have 10 s to be on time again
  void (*begin)(edge_network& servers, audience& viewers, millis for_ms) = nullptr;
  bool leaves_more_work = false;  // so messages need not return to their calm rate
};

/// Throws if there is none of that name.
const fault& fault_named(std::string_view name);

}  // namespace touchline::testing
