// Carries a maker's answers to its site-mates. A write to a site-mate costs both machines about a tenth of a
// composite whatever it holds, so small composites are gathered and go out together.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <span>
#include <vector>

#include "assembly/assembly.pb.h"
#include "assembly/keys.h"
#include "base/scheduler.h"
#include "net/transport.h"

namespace touchline::assembly {

class courier {
 public:
  courier(base::scheduler& clock, net::transport& peers) : peers_(peers), refusal_timer_(clock) {}

  /// It may wait for the next dispatch().
  void add(const composite_key& key, shared_bytes bytes, std::span<const node_id> customers);
  void refuse(const composite_key& key, node_id customer);
  /// Sends what has been gathered, and a pulse to each of the `owed` who gets nothing else.
  void dispatch(double stretch, absl::flat_hash_set<node_id> owed = {});
  [[nodiscard]] bool full() const;

 private:
  struct parcel {
    composite_key key;
    shared_bytes bytes;
    std::vector<node_id> customers;
  };

  void send_refusals();

  net::transport& peers_;
  std::vector<parcel> gathered_;
  std::size_t gathered_bytes_ = 0;  // counting each customer's copy
  std::map<std::pair<node_id, segment_key>, wire::control> refusals_;
  base::timer refusal_timer_;
};

}  // namespace touchline::assembly
