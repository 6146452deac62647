#include "cluster/panic.h"

#include <algorithm>
#include <functional>
#include <set>

#include "model/tunables.h"
#include "util/log.h"

namespace touchline::cluster {

millis common_gap_ms(std::vector<peer_gap> peers, std::size_t sites) {
  const std::size_t sites_needed = sites >= 5 ? 4 : 3;
  std::ranges::sort(peers, std::greater(), &peer_gap::gap_ms);
  std::set<site_id> slow_sites;
  for (std::size_t slow = 1; slow <= peers.size(); ++slow) {
    slow_sites.insert(peers[slow - 1].site);
    if (3 * slow > peers.size() && slow_sites.size() >= sites_needed) {
      return peers[slow - 1].gap_ms;
    }
  }
  return 0;
}

void panic_state::observe(millis common_gap_ms, millis now_ms) {
  if (common_gap_ms >= tune::panic_gap_ms()) {
    if (!on()) {
      log::warn("many peers look slow, so viewers are served in place", {{"gap_ms", common_gap_ms}});
      panicking_.Increment();
      panics_.Increment();
    }
    slow_ms_ = now_ms;
  } else if (slow_ms_ && now_ms - *slow_ms_ >= tune::panic_calm_ms()) {
    log::info("peers are on time again");
    panicking_.Decrement();
    slow_ms_.reset();
  }
}

}  // namespace touchline::cluster
