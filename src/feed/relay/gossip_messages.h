// Gossip notes on their way: each reaches a node by several routes, and must be handled and passed on once.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "cluster/gossip.h"
#include "feed/wire.pb.h"
#include "util/scheduler.h"

namespace touchline::feed {

using note_list = google::protobuf::RepeatedPtrField<wire::note>;
using note_key = std::pair<node_id, std::uint32_t>;  // sender and topic

/// Notes that wait for the next heartbeat: the latest of each sender and topic.
class gossip_outbox {
 public:
  void put(wire::note note);
  note_list take();

 private:
  absl::btree_map<note_key, wire::note> waiting_;
};

/// Numbers this node's own notes.
class gossip_writer {
 public:
  gossip_writer(const util::scheduler& clock, node_id self) : self_(self), serial_(clock.now_ms()) {}

  wire::note write(cluster::topic about, std::string bytes);

 private:
  node_id self_;
  std::int64_t serial_;
};

class gossip_inbox {
 public:
  explicit gossip_inbox(const util::scheduler& clock) : clock_(clock) {}

  void on(cluster::topic about, cluster::gossip_handler handler);
  /// Runs the topic's handler, unless this note or a later one has just been seen. True if it was new.
  bool deliver(const wire::note& note);

 private:
  struct seen {
    std::int64_t serial = 0;
    millis at_ms = 0;
  };

  const util::scheduler& clock_;
  absl::flat_hash_map<std::uint32_t, cluster::gossip_handler> handlers_;
  absl::flat_hash_map<note_key, seen> latest_;
};

/// Picks out the broadcasts that are worth passing on to a whole site.
class broadcast_filter {
 public:
  explicit broadcast_filter(const util::scheduler& clock) : clock_(clock) {}

  bool passes(const wire::note& broadcast);

 private:
  struct sender {
    node_id origin = 0;
    millis at_ms = 0;
  };

  const util::scheduler& clock_;
  absl::flat_hash_map<std::uint32_t, sender> senders_;  // by topic
};

}  // namespace touchline::feed
