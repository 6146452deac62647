// Packs updates out of what a node holds. Origins and edges answer requests in the same way.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "cluster/map_view.h"
#include "feed/packets.h"
#include "model/types.h"

namespace touchline::feed {

/// 1 once a match is created, 2 once it has ended, and 3 once it is deleted.
inline int listing_stage(const model::match_info& match) {
  return 1 + (match.ended_ms() != 0 ? 1 : 0) + (match.deleted() ? 1 : 0);
}

/// What a node can hand on.
class update_source {
 public:
  virtual ~update_source() = default;

  /// With the listing_stage() of each, in the order of their ids.
  [[nodiscard]] virtual std::vector<std::pair<match_id, int>> matches() const = 0;
  [[nodiscard]] virtual std::optional<wire::match_entry> entry(match_id match) const = 0;
  [[nodiscard]] virtual std::optional<wire::shipped_seal> sealed(match_id match,
                                                                 segment_number number) const = 0;
};

class update_builder {
 public:
  /// Gives a base or an initialisation segment, or null, now or later.
  using reader = std::function<void(std::string_view hash, std::function<void(shared_bytes)> done)>;

  update_builder(rpc::transport& peers, const cluster::map_view& view, const update_source& held, reader read)
      : peers_(peers), view_(view), source_(held), read_(std::move(read)) {}

  void answer(node_id to, const wire::request& wanted);
  void send_map(std::span<const node_id> to);
  /// The match's catalogue and initialisation segment, its seals from `from` on, and the last one's base.
  void send_match(std::vector<node_id> to, match_id match, segment_number from);
  /// One seal and its base.
  void send_segment(std::vector<node_id> to, match_id match, segment_number number);
  /// An open segment, and its part at that index.
  void send_part(std::vector<node_id> to, const model::seal& open, int index);
  /// One seal, and what send_part() has not sent of its base.
  void send_last_parts(std::vector<node_id> to, match_id match, segment_number number, int sent_parts);

 private:
  using blob_field = wire::blob* (wire::update::*)();
  using packet_step = std::function<void(wire::packet&)>;

  [[nodiscard]] bool has_backlog(node_id to) const;
  void send_pages(node_id to, const wire::request& wanted);
  void send_listing(node_id to, std::string_view listed);
  void send_blob(node_id to, const std::string& hash);
  void send_with_base(std::vector<node_id> to, wire::packet packet);
  /// Adds the blobs, last first, and sends the packet.
  void send_with_blobs(std::vector<node_id> to, wire::packet packet, std::vector<std::string> hashes);
  void attach(wire::packet packet, std::string hash, blob_field field, packet_step then);

  rpc::transport& peers_;
  const cluster::map_view& view_;
  const update_source& source_;
  reader read_;
};

}  // namespace touchline::feed
