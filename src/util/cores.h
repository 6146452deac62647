// The cores that a thread may run on.
#pragma once

#include <span>
#include <vector>

namespace touchline::util {

/// In order, and never empty.
std::vector<int> allowed_cores();
/// Confines the calling thread, and those that it goes on to start. Throws if the kernel refuses.
void keep_to_cores(std::span<const int> cores);

}  // namespace touchline::util
