// The placement designs that lost, behind the product's own interface. All place joins with the product's
// parts, so each differs from it in one thing only.
#pragma once

#include <map>
#include <string>

#include "placement/placement_service.h"

namespace touchline::experiments {

enum class design : std::uint8_t {
  ring,  // a viewer's fallbacks are its successors on a ring of sites, and nobody is ever moved or refused
  ring_bounded,  // the same ring, but a full machine redirects to its successor
  scatter,       // the product's scattered fallbacks, with no bound
  by_hash,       // a join goes where its hash says, whichever machine makes its combination
};

inline std::map<std::string, design> designs() {
  return {{"ring", design::ring},
          {"ring-bounded", design::ring_bounded},
          {"scatter", design::scatter},
          {"by-hash", design::by_hash}};
}

std::unique_ptr<placement::placement_service> make_rival(design which, util::scheduler& clock,
                                                         rpc::transport& peers, cluster::map_view& map,
                                                         cluster::gossip& notes, cluster::peer_health& health,
                                                         placement::viewer_host& machine,
                                                         placement::options chosen);

}  // namespace touchline::experiments
