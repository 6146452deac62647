#include "placement/candidate_picker.h"

#include <absl/algorithm/container.h>

#include <tuple>

#include "placement/failover_policy.h"
#include "placement/placement.pb.h"
#include "placement/rendezvous_hash.h"

namespace touchline::placement {
namespace {

constexpr double doubts_per_second = 16;
constexpr double most_doubts = 64;
/// A peer that has been silent for less than this may only be in the middle of a burst.
constexpr millis longest_busy_ms = 700;
constexpr millis probe_period_ms = 1000;
/// When this many gates in a row are silent, the site is taken to be.
constexpr int most_silent_gates = 2;

/// Remembers the candidate with the lowest rank.
template <class Rank>
struct lowest {
  void offer(std::uint32_t candidate, const Rank& its_rank) {
    if (!id || its_rank < rank) {
      id = candidate;
      rank = its_rank;
    }
  }
  std::optional<std::uint32_t> id;
  Rank rank{};
};

}  // namespace

candidate_picker::candidate_picker(util::scheduler& clock, rpc::transport& peers,
                                   const cluster::map_view& map, const load_table& hints)
    : clock_(clock),
      peers_(peers),
      map_(map),
      hints_(hints),
      doubts_(doubts_per_second, most_doubts, clock.now_ms()) {}

std::optional<node_id> candidate_picker::next(const admission_request& viewer, pass current, scope& left) {
  if (current.doubts_hints && doubts_.available(clock_.now_ms()) == 0) {
    return std::nullopt;
  }
  while (const auto site = next_site(viewer, current, left)) {
    const bool own = *site == map_.own_site();
    const auto chosen = own ? next_mate(viewer, current, left) : gate_of(*site, current.wanted);
    if (own && chosen) {
      left.asked_mates.push_back(*chosen);
    } else {
      left.asked_sites.push_back(*site);
    }
    if (chosen) {
      if (current.doubts_hints) {
        doubts_.spend(clock_.now_ms());
      }
      return chosen;
    }
  }
  return std::nullopt;
}

void candidate_picker::overdue(node_id peer) {
  silent_.try_emplace(peer, silence{.since_ms = clock_.now_ms()});
}

std::optional<site_id> candidate_picker::next_site(const admission_request& viewer, pass current,
                                                   const scope& left) {
  const auto open = [&](site_id site) {
    return !absl::c_linear_search(left.asked_sites, site) &&
           (site == map_.own_site() || current.doubts_hints ||
            hints_.site_may_have_room(site, current.wanted));
  };
  const auto site_count = static_cast<site_id>(map_.map().sites_size());
  const site_id nearest =
      viewer.session.nearest_site < site_count ? viewer.session.nearest_site : map_.own_site();
  if (const site_id first = left.only_site.value_or(nearest); open(first)) {
    return first;
  }
  lowest<double> best;
  for (site_id site = 0; site < site_count && !left.only_site; ++site) {
    if (open(site)) {
      best.offer(site, site_rank(viewer.key, site, cluster::round_trip_ms(map_.map(), nearest, site)));
    } else if (current.wanted == need::any_seat && site != map_.own_site() && hints_.site_missing(site)) {
      // It may have lost only the origins, in which case its answer makes it a candidate for later viewers.
      if (const auto gate = gate_of(site, current.wanted)) {
        overdue(*gate);
        probe(*gate);
      }
    }
  }
  return best.id;
}

std::optional<node_id> candidate_picker::next_mate(const admission_request& viewer, pass current,
                                                   const scope& left) {
  const auto home = current.wanted == need::roomy ? awaiting_home(viewer) : std::nullopt;
  const load site = hints_.of_own_site();
  // Joiners whom their maker cannot take stay together, so that their composite travels to few machines.
  // They fill those below the mean, which leaves the rest of a fair share to each maker's own.
  const std::uint64_t key = viewer.joining ? viewer.choice.packed() : viewer.key;
  lowest<std::tuple<bool, bool, bool, double>> best;
  for (const node_id mate : map_.machines_of(map_.own_site())) {
    const load hint = hints_.of_mate(mate);
    const bool hopeful = current.doubts_hints
                             ? mate != map_.self() && map_.node(mate).state() == cluster::active
                             : hint.room_for(current.wanted) > 0;
    if (hopeful && home.value_or(mate) == mate && !absl::c_linear_search(left.asked_mates, mate) &&
        answers(mate, current.wanted)) {
      const bool over_share = hint.viewers >= fair_share(site.viewers, hint.bound, site.bound);
      const bool over_mean = viewer.joining && std::uint64_t{hint.viewers} * site.bound >
                                                   std::uint64_t{site.viewers} * hint.bound;
      best.offer(mate, {over_share, !suits(mate, viewer), over_mean, machine_rank(key, mate, hint.bound)});
    }
  }
  return best.id;
}

/// A viewer who drifts home waits its turn at the machine that it came from, while that has space.
std::optional<node_id> candidate_picker::awaiting_home(const admission_request& viewer) const {
  const cluster::shard_entry* shard = shard_of(map_, viewer.session.session);
  if (viewer.joining || shard == nullptr) {
    return std::nullopt;
  }
  const node_id home = shard->home();
  const load hint = hints_.of_mate(home);
  return hint.machines > 0 && hint.viewers < roomy_below(hint.bound) ? std::optional(home) : std::nullopt;
}

bool candidate_picker::suits(node_id machine, const admission_request& viewer) const {
  if (viewer.joining) {
    return viewer.maker == machine;
  }
  const cluster::shard_entry* shard = shard_of(map_, viewer.session.session);
  return shard != nullptr && absl::c_linear_search(shard->keepers(), machine);
}

std::optional<node_id> candidate_picker::gate_of(site_id site, need wanted) {
  const std::vector<node_id>& machines = map_.machines_of(site);
  int silent_gates = 0;
  for (std::size_t step = 0; step < machines.size() && silent_gates < most_silent_gates; ++step) {
    const node_id gate = machines[(map_.self() + step) % machines.size()];
    if (map_.node(gate).state() != cluster::active) {
      continue;
    }
    if (answers(gate, wanted)) {
      return gate;
    }
    // A site that still reports has a live gate somewhere.
    silent_gates += hints_.site_reports(site) ? 0 : 1;
  }
  return std::nullopt;
}

bool candidate_picker::answers(node_id peer, need wanted) {
  if (peer == map_.self()) {
    return true;
  }
  const bool refuses = peers_.unreachable(peer);
  if (refuses) {
    overdue(peer);
  }
  const auto found = silent_.find(peer);
  if (found == silent_.end()) {
    return true;
  }
  probe(peer);
  return !refuses && wanted >= need::seat && clock_.now_ms() - found->second.since_ms < longest_busy_ms;
}

void candidate_picker::probe(node_id peer) {
  millis& due_ms = silent_[peer].probe_due_ms;
  if (clock_.now_ms() >= due_ms) {
    due_ms = clock_.now_ms() + probe_period_ms;
    wire::envelope question;
    question.set_wants_load(true);
    peers_.send_message(peer, rpc::channel::placement, question);
  }
}

}  // namespace touchline::placement
