// What this machine believes about the load of its site peer and of other sites. It comes from gossip, from
// the origins' broadcasts and from answers to its own requests. All of it is stale, so it shortens
// searches and can hold joins back, but never lets one in.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "placement/admission_controller.h"
#include "placement/load_hints.h"

namespace touchline::placement {

class load_table final : public load_hints {
 public:
  /// Also starts telling others about this machine.
  load_table(util::scheduler& clock, const cluster::map_view& map, cluster::gossip& notes,
             admission_controller& admission);

  /// It is exact for this machine.
  [[nodiscard]] load of_peer(node_id peer) const override;
  [[nodiscard]] std::optional<load> of_site(site_id site) const override;
  [[nodiscard]] bool hears_origins() const override;
  [[nodiscard]] load of_own_site() const;
  [[nodiscard]] load of_network() const;
  /// It has slots, but most of its machines are too late to fill theirs. The rest would be too, if they took
  /// every join.
  [[nodiscard]] bool own_site_is_late() const;
  /// Another site, which has slots.
  [[nodiscard]] bool site_is_late(site_id site) const;
  [[nodiscard]] bool site_is_impaired(site_id site) const;
  /// In any site, this one included.
  [[nodiscard]] bool may_have_room(need wanted) const;
  /// It has been in service for long enough that viewers may go back to it.
  [[nodiscard]] bool site_is_steady(site_id site) const { return is_steady(sites_, site); }
  [[nodiscard]] bool peer_is_steady(node_id peer) const { return is_steady(site_peers_, peer); }
  /// Most sites have no room of any kind, by estimates of their links. Then either one bottleneck is full or
  /// the estimates are wrong, and no move can help.
  [[nodiscard]] bool most_links_seem_full() const;

  /// From a peer, its own load; from any other machine, its site's.
  void reported_by(node_id peer, const load& message);
  void expect_one(node_id peer) override;

 private:
  struct hint {
    load known;
    std::optional<millis> heard_ms;
    std::optional<millis> answered_ms;
    std::optional<millis> serving_since_ms;
  };
  using hints = absl::flat_hash_map<std::uint32_t, hint>;

  void publish();
  void pass_on_link_room(const load& own);
  void pass_on_network_room();
  void pass_on_link_rates();
  [[nodiscard]] bool reports_for_site() const;
  void read_broadcast(std::string_view bytes);
  void note_who_serves();
  [[nodiscard]] bool is_steady(const hints& all, std::uint32_t id) const;
  [[nodiscard]] bool within(std::optional<millis> then_ms, millis span_ms) const;
  [[nodiscard]] const hint* fresh_hint(site_id site) const;

  util::scheduler& clock_;
  const cluster::map_view& map_;
  cluster::gossip& notes_;
  admission_controller& admission_;
  hints site_peers_;
  hints sites_;
  std::optional<millis> broadcast_ms_;
  load published_;
  std::vector<double> link_rates_;  // by node, as last heard
  std::uint64_t rounds_ = 0;
  util::timer publisher_;
};

}  // namespace touchline::placement
