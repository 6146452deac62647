#include "placement/load.h"

#include <algorithm>
#include <functional>

#include "placement/placement.pb.h"

namespace touchline::placement {

void load::expect_one() {
  ++viewers;
  for (std::uint32_t& places : room) {
    places -= std::min(places, 1U);
  }
}

load& load::operator+=(const load& other) {
  viewers += other.viewers;
  bound += other.bound;
  machines += other.machines;
  std::ranges::transform(room, other.room, room.begin(), std::plus{});
  return *this;
}

wire::load to_wire(const load& known) {
  wire::load told;
  told.set_viewers(known.viewers);
  told.set_bound(known.bound);
  told.set_machines(known.machines);
  told.mutable_room()->Add(known.room.begin(), known.room.end());
  return told;
}

load from_wire(const wire::load& told) {
  load known{.viewers = told.viewers(), .bound = told.bound(), .machines = told.machines()};
  std::copy_n(told.room().begin(), std::min<std::size_t>(told.room_size(), need_count), known.room.begin());
  return known;
}

}  // namespace touchline::placement
