#include "overlay/part_proofs.h"

#include <algorithm>

namespace touchline::overlay {

std::string part_proofs::get(const std::string& descriptor, std::size_t index,
                             absl::FunctionRef<std::string()> composite) {
  std::unique_lock lock(mutex_);
  if (const auto& known = by_descriptor_[descriptor]; index < known.size() && !known[index].empty()) {
    return known[index];
  }
  lock.unlock();
  const std::string proof = composite();
  lock.lock();
  std::vector<std::string>& known = by_descriptor_[descriptor];
  known.resize(std::max(known.size(), index + 1));
  return known[index] = proof;
}

}  // namespace touchline::overlay
