#include "rivals.h"

#include <random>

#include "placement/failover_policy.h"
#include "placement/placement_search.h"

namespace touchline::experiments {
namespace {

using placement::need;

constexpr std::uint32_t no_bound = 1'000'000;
constexpr std::size_t fallbacks = 4;

/// Each site's successor is the nearest that is not on the ring yet, so that a fallback is usually close by.
std::map<site_id, site_id> ring_of(const cluster::cluster_map& map) {
  std::map<site_id, site_id> next;
  for (site_id site = 0; !next.contains(site); site = next.at(site)) {
    const auto near = cluster::sites_near(map, site);
    const auto open = std::ranges::find_if(near, [&](site_id other) { return !next.contains(other); });
    next[site] = open == near.end() ? 0 : *open;
  }
  return next;
}

class rival final : public placement::placement_service {
 public:
  rival(design which, util::scheduler& clock, rpc::transport& peers, cluster::map_view& map,
        cluster::gossip& notes, cluster::peer_health& health, placement::viewer_host& machine,
        const placement::options& chosen)
      : which_(which),
        map_(map),
        machine_(machine),
        admission_(clock, map, machine,
                   which == design::ring || which == design::scatter ? no_bound : chosen.capacity),
        loads_(clock, map, notes, admission_),
        post_(clock, peers, map, health,
              [this](const auto& parcel, node_id via) { search_.receive(parcel, via); }),
        search_(clock, peers, post_, map, health, machine, admission_, loads_),
        failover_(clock, health, map, loads_),
        random_(chosen.seed + map.self()) {}

  void join(match_id match, combination choice,
            std::function<void(std::optional<placement::placed>)> done) override {
    const placement::admission_request joiner{
        .session = {.match = match, .nearest_site = map_.own_site(), .first_choice = choice},
        .choice = choice,
        .joining = true,
        .key = random_()};
    search_.find(joiner, {{need::slot}, {need::any_slot}}, {}, placement::charged::none, std::move(done));
  }

  void lost_place() override {}
  void passed_on(const session_id& /*session*/) override {}
  void leave(const session_id& session) override { machine_.vacate(session); }

  int retry_after_s() override { return std::uniform_int_distribution(2, 8)(random_); }

  [[nodiscard]] std::vector<node_id> route(const session_claims& session, node_id machine) const override {
    if (which_ != design::ring && which_ != design::ring_bounded) {
      return placement::route_of(map_, session.session, machine);
    }
    std::vector<node_id> urls{machine};
    while (urls.size() <= fallbacks && successor(urls.back()) != machine) {
      urls.push_back(successor(urls.back()));
    }
    return urls;
  }

  [[nodiscard]] bool refused_with_room() const override { return false; }
  [[nodiscard]] std::uint32_t limit_with_reserve() const override { return capacity(); }
  [[nodiscard]] double free_share() const override { return 1; }

  std::optional<node_id> redirect_unplaced(const session_claims& session, placement::site_left /*left*/,
                                           bool /*redirected*/, std::uint64_t /*resource*/) override {
    if (which_ != design::ring_bounded || machine_.viewer_count() < capacity()) {
      return std::nullopt;
    }
    // The walk ends where it began.
    for (node_id next = successor(map_.self()); map_.node(next).site() != session.nearest_site;
         next = successor(next)) {
      if (!loads_.site_missing(map_.node(next).site())) {
        return next;
      }
    }
    return std::nullopt;
  }

  std::optional<node_id> alternative(const session_claims& session,
                                     const std::function<bool(node_id)>& doubts) override {
    return failover_.next_replica(session.session, doubts);
  }
  std::optional<node_id> relief(const session_claims& /*session*/) override { return std::nullopt; }
  [[nodiscard]] std::uint32_t capacity() const override { return admission_.bounds().capacity(); }
  [[nodiscard]] std::uint32_t limit() const override { return capacity(); }
  [[nodiscard]] std::uint32_t bound() const override { return capacity(); }

 private:
  /// The machine in the same place of the next site.
  [[nodiscard]] node_id successor(node_id machine) const {
    const site_id site = map_.node(machine).site();
    const auto& peers = map_.machines_of(site);
    const auto& next = map_.machines_of(next_site_.at(site));
    return next[(std::ranges::find(peers, machine) - peers.begin()) % next.size()];
  }

  design which_;
  const cluster::map_view& map_;
  placement::viewer_host& machine_;
  placement::admission_controller admission_;
  placement::load_table loads_;
  placement::courier post_;
  placement::placement_search search_;
  placement::failover_policy failover_;
  std::mt19937_64 random_;
  std::map<site_id, site_id> next_site_ = ring_of(map_.map());
};

}  // namespace

std::unique_ptr<placement::placement_service> make_rival(design which, util::scheduler& clock,
                                                         rpc::transport& peers, cluster::map_view& map,
                                                         cluster::gossip& notes, cluster::peer_health& health,
                                                         placement::viewer_host& machine,
                                                         placement::options chosen) {
  return std::make_unique<rival>(which, clock, peers, map, notes, health, machine, chosen);
}

}  // namespace touchline::experiments
