// How full a machine or a site is. "Has room" depends on who asks: a viewer drifting home can wait for
// plenty, while a join that would otherwise be refused takes any slot at all.
#pragma once

#include <array>
#include <cstdint>

namespace touchline::placement {

namespace wire {
class load;
}

/// From the choosiest to the least. Part of the wire format: never renumber.
enum class need : std::uint8_t {
  roomy = 0,     // for an optional move: well under the bound, on time lately, and within a rate
  on_time = 1,   // under the bound, as corrected by lateness
  slot = 2,      // under the capacity, on a machine that has the feed
  any_slot = 3,  // for a join: under the capacity, with lost machines' viewers left out of the limit
  reserve = 4,   // for a displaced viewer: in the room that is kept for lost sites
};
constexpr std::size_t need_count = 5;

struct load {
  std::uint32_t viewers = 0;
  std::uint32_t bound = 0;
  std::uint32_t machines = 0;  // that are active and have the feed
  /// Free places by need. In a site's sum, a machine over its bound does not offset the others.
  std::array<std::uint32_t, need_count> room{};
  std::int64_t link_room = 0;    // see viewer_host. Here a machine with too many does offset the others.
  std::uint32_t full_links = 0;  // machines with too many
  /// Machines that have passed a trial of their painter, and that have failed it. See viewer_host.
  std::uint32_t sound = 0;
  std::uint32_t impaired = 0;
  std::uint64_t limit = 0;        // the viewers who fit beside the room for lost sites. There may be more.
  std::uint64_t link_mbit_s = 0;  // as stated

  [[nodiscard]] std::uint32_t room_for(need wanted) const {
    return room.at(static_cast<std::size_t>(wanted));
  }
  /// It has slots, but is too late to fill them.
  [[nodiscard]] bool full_by_lateness() const {
    return room_for(need::on_time) == 0 && room_for(need::slot) > 0;
  }
  [[nodiscard]] bool wholly_impaired() const { return impaired > 0 && impaired >= machines; }
  /// Counts a viewer who has been sent there, ahead of the next report.
  void expect_one();
  load& operator+=(const load& other);
  bool operator==(const load&) const = default;
};

wire::load to_wire(const load& known);
load from_wire(const wire::load& message);

}  // namespace touchline::placement
