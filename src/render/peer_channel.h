// The cache's traffic with its site peers. Requests, refusals and small objects are batched. Objects also
// wait here while a peer's link is congested, so that none is dropped in silence.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <span>

#include "render/compositor.h"
#include "render/render.pb.h"
#include "rpc/transport.h"
#include "util/scheduler.h"

namespace touchline::render {

class peer_channel {
 public:
  class receiver {
   public:
    virtual ~receiver() = default;
    virtual void on_batch(node_id from, const source_key& source, const wire::batch& batch) = 0;
    virtual void on_object(node_id from, const object_key& key, buffer_chain body) = 0;
    virtual void on_progress(node_id from, double slowdown) = 0;
    virtual void on_unavailable(node_id from) = 0;
    virtual void on_idle(node_id from) = 0;
  };

  peer_channel(util::scheduler& clock, rpc::transport& peers, receiver& to);

  /// These three leave at flush(), or else at the end of the loop's turn.
  void request(node_id to, const object_key& key, std::uint32_t viewers, millis budget_ms);
  void cancel(node_id to, const object_key& key);
  void refuse(node_id to, const object_key& key);
  void flush();

  /// A small one waits for others, until flush_objects(), since one write costs as much as several.
  void send_object(std::span<const node_id> to, const object_key& key, const buffer_chain& body);
  void flush_objects();
  void send_progress(node_id to, double slowdown);
  void send_unavailable(node_id to);
  void send_idle(node_id to);

  /// When that peer last said anything here, on the clock that leaves out stalls.
  [[nodiscard]] millis heard_ms(node_id peer) const;
  /// When a small object last left for that peer. A large one can take too long to show that its sender
  /// lives.
  [[nodiscard]] millis small_object_sent_ms(node_id peer) const;

 private:
  struct unsent {
    shared_bytes message;
    millis since_ms = 0;
  };

  wire::batch& batch_for(node_id to, const source_key& source);
  void send_unsent(node_id to);

  util::scheduler& clock_;
  rpc::transport& peers_;
  std::map<std::pair<node_id, source_key>, wire::control> batches_;
  std::map<node_id, std::deque<unsent>> unsent_;
  absl::flat_hash_map<node_id, millis> heard_ms_;
  absl::flat_hash_map<node_id, millis> small_object_sent_ms_;
  util::timer flush_timer_;
};

}  // namespace touchline::render
