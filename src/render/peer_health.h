// This machine's opinion of its site-mates as makers: how big each is, and which are not to be relied on.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/gossip.h"
#include "cluster/map_view.h"
#include "model/types.h"
#include "render/ownership.h"
#include "rpc/transport.h"
#include "util/scheduler.h"

namespace touchline::render {

class peer_health {
 public:
  peer_health(util::scheduler& clock, rpc::transport& peers, cluster::map_view& view, cluster::gossip& gossip,
              std::uint32_t threads);

  /// This machine itself, when no other will do.
  [[nodiscard]] node_id choose(combination choice, const model::catalogue& choices) const;
  [[nodiscard]] bool usable(node_id machine) const;

  void heard(node_id machine);
  [[nodiscard]] millis heard_ms(node_id machine) const;
  /// Passed over until it is heard again, or for one more segment.
  void found_silent(node_id machine);
  /// Passed over for some seconds, whatever it says, and told so.
  void found_slow(node_id machine);
  /// While half of its site-mates pass it over, this machine orders from them for its own viewers too.
  void take_complaint(node_id from, millis for_ms);

 private:
  struct opinion {
    std::uint32_t threads = 0;  // 0 until it has said
    millis heard_ms = 0;
    millis silent_until_ms = 0;
    millis slow_until_ms = 0;
    millis slow_for_ms = 0;
    millis shuns_us_until_ms = 0;
  };

  [[nodiscard]] bool shunned() const;
  void make_deck();
  void pass_over(node_id machine, millis& until_ms, millis for_ms, const char* why);

  util::scheduler& clock_;
  rpc::transport& peers_;
  cluster::map_view& view_;
  cluster::gossip& gossip_;
  std::uint32_t threads_;
  absl::flat_hash_map<node_id, opinion> opinions_;
  deck deck_;
  util::timer announce_;
};

}  // namespace touchline::render
