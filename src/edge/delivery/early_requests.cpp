#include "edge/delivery/early_requests.h"

namespace touchline::edge {

void early_requests::add(wanted key) {
  ++by_object_[key];
  ++count_;
}

void early_requests::remove(wanted key) {
  if (const auto found = by_object_.find(key); found != by_object_.end()) {
    --found->second;
    --count_;
  }
}

std::size_t early_requests::release(absl::FunctionRef<bool(wanted)> has_come) {
  std::size_t released = 0;
  absl::erase_if(by_object_, [&](const auto& each) {
    const bool come = has_come(each.first);
    released += come ? each.second : 0;
    return come || each.second == 0;
  });
  count_ -= released;
  return released;
}

}  // namespace touchline::edge
