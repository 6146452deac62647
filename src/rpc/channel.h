// The channels between nodes: which connection each uses, and which goes first when that one is backlogged.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace touchline::rpc {

/// Part of the wire format: never renumber.
enum class channel : std::uint8_t {
  gossip = 1,
  feed = 2,
  feed_bulk = 3,
  sessions = 4,
  sessions_bulk = 5,
  placement = 6,
  render = 7,
  render_bulk = 8,
  origin = 9,
  origin_bulk = 10,
  map = 11,
  map_bulk = 12,
  health = 20,
  archive = 29,
  archive_bulk = 30,
};

/// Two nodes may have a connection for each, so that large messages cannot hold up the others.
enum class lane : std::uint8_t { control, bulk };

struct channel_info {
  channel id;
  std::string_view name;  // in metrics
  lane on;
};

/// Most urgent first: heartbeats, then seals and leases.
constexpr std::array channels = std::to_array<channel_info>({
    {channel::health, "health", lane::control},
    {channel::gossip, "gossip", lane::control},
    {channel::feed, "feed", lane::control},
    {channel::sessions, "ledger", lane::control},
    {channel::map, "map", lane::control},
    {channel::origin, "origin", lane::control},
    {channel::placement, "placement", lane::control},
    {channel::render, "assembly", lane::control},
    {channel::archive, "archive", lane::control},
    {channel::feed_bulk, "feed_bulk", lane::bulk},
    {channel::map_bulk, "map_bulk", lane::bulk},
    {channel::origin_bulk, "origin_bulk", lane::bulk},
    {channel::render_bulk, "assembly_bulk", lane::bulk},
    {channel::sessions_bulk, "ledger_bulk", lane::bulk},
    {channel::archive_bulk, "archive_bulk", lane::bulk},
});

/// Its index in `channels`, or their number for one that does not exist.
constexpr std::size_t rank_of(channel on) {
  return static_cast<std::size_t>(std::ranges::find(channels, on, &channel_info::id) - channels.begin());
}

constexpr lane lane_of(channel on) {
  return channels.at(rank_of(on)).on;
}

/// With this much ahead of it, a message is refused.
constexpr std::size_t max_queued_bytes(lane on) {
  return std::size_t{on == lane::bulk ? 64U : 16U} << 20;
}

/// With this much ahead of it, a message would be late, and senders that can should wait.
constexpr std::size_t congested_bytes(lane on) {
  return max_queued_bytes(on) / 4;
}

}  // namespace touchline::rpc
