#include "cluster/link_policy.h"

namespace touchline::cluster {

bool is_admitted(const map_view& view, node_id peer) {
  return peer == view.self() || !view.knows(peer) ||
         (view.node(peer).state() != removed && !view.node(peer).barred());
}

bool may_send(const map_view& view, node_id peer, rpc::channel on) {
  const bool from_origin = view.knows(peer) && view.node(peer).role() == origin;
  switch (on) {
    case rpc::channel::origin:
    case rpc::channel::origin_bulk:
      return from_origin;
    case rpc::channel::placement:
    case rpc::channel::render:
    case rpc::channel::render_bulk:
      return !from_origin;
    default:
      return true;
  }
}

}  // namespace touchline::cluster
