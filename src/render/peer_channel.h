// The cache's traffic with its site peers. All that there is to tell one peer gathers in one *bundle*, which
// leaves when something in it is due, and takes the rest along.
#pragma once

#include <absl/container/flat_hash_map.h>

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
    virtual void on_bundle_end(node_id from, double slowdown) = 0;
    virtual void on_unavailable(node_id from) = 0;
    virtual void on_idle(node_id from) = 0;
    [[nodiscard]] virtual double slowdown() const = 0;
  };

  peer_channel(util::scheduler& clock, rpc::transport& peers, receiver& to);

  /// These leave at flush(), or else at the end of the loop's turn.
  void request(node_id to, const object_key& key, std::uint32_t viewers, millis budget_ms);
  void cancel(node_id to, const object_key& key);
  void send_progress(node_id to);
  void send_unavailable(node_id to);
  void send_idle(node_id to);
  void flush();

  /// Answers wait for the rest of the burst's, until release_answers().
  void send_object(std::span<const node_id> to, const object_key& key, const buffer_chain& body);
  void refuse(node_id to, const object_key& key);
  void release_answers();
  [[nodiscard]] bool holds_answers() const;

  /// A request that waits for something else to go to that peer, or until release_orders().
  void order(node_id to, const object_key& key, std::uint32_t viewers, bool waited_for);
  void release_orders();
  /// Only those for this source, which has come early.
  void release_orders(const source_key& source);

  /// When that peer last said anything here, on the clock that leaves out stalls.
  [[nodiscard]] millis heard_ms(node_id peer) const;

 private:
  struct outgoing {
    wire::bundle notes;
    std::map<source_key, wire::batch> batches;
    bool due = false;
    bool has_answers = false;
    bool has_orders = false;
  };

  void receive(node_id from, wire::bundle& bundle);
  outgoing& make_due(outgoing& bundle);

  util::scheduler& clock_;
  rpc::transport& peers_;
  receiver& cache_;
  std::map<node_id, outgoing> outgoing_;
  absl::flat_hash_map<node_id, millis> heard_ms_;
  util::timer flush_timer_;
};

}  // namespace touchline::render
