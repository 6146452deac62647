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
  link_room += other.link_room;
  full_links += other.full_links;
  sound += other.sound;
  impaired += other.impaired;
  limit += other.limit;
  link_mbit_s += other.link_mbit_s;
  std::ranges::transform(room, other.room, room.begin(), std::plus{});
  return *this;
}

wire::load to_wire(const load& known) {
  wire::load message;
  message.set_viewers(known.viewers);
  message.set_bound(known.bound);
  message.set_machines(known.machines);
  message.set_link_room(known.link_room);
  message.set_full_links(known.full_links == 1 && known.link_room < 0 ? 0 : known.full_links);
  message.set_sound(known.sound);
  message.set_impaired(known.impaired);
  message.set_limit(std::min<std::uint64_t>(known.limit, UINT32_MAX));
  message.set_link_mbit_s(known.link_mbit_s);
  message.mutable_room()->Add(known.room.begin(), known.room.end());
  return message;
}

load from_wire(const wire::load& message) {
  load known{.viewers = message.viewers(),
             .bound = message.bound(),
             .machines = message.machines(),
             .link_room = message.link_room(),
             .full_links = std::max(message.full_links(), message.link_room() < 0 ? 1U : 0U),
             .sound = message.sound(),
             .impaired = message.impaired()};
  std::copy_n(message.room().begin(), std::min<std::size_t>(message.room_size(), need_count),
              known.room.begin());
  known.limit = message.limit();
  known.link_mbit_s = message.link_mbit_s();
  return known;
}

}  // namespace touchline::placement
