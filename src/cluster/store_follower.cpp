#include "cluster/store_follower.h"

#include <algorithm>

namespace touchline::cluster {

void store_follower::heard(node_id peer, store_id theirs) {
  if (view_.knows(peer) && view_.node(peer).role() == origin) {
    named_by_origin_[peer] = theirs;
  }
  if (theirs == own_ || theirs == no_store) {
    return;
  }
  const std::size_t agreeing =
      std::ranges::count_if(named_by_origin_, [&](const auto& named) { return named.second == theirs; });
  if (own_ == no_store || 2 * agreeing > view_.voters().size()) {
    on_change_(theirs);
  }
}

}  // namespace touchline::cluster
