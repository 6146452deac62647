// Coalesces the requests of this machine's viewers and of its site peers, and gets each object once: from the
// peer that owns its variant, or from this machine's scheduler.
//
// Invariants:
// - Once a source has arrived, each of its waiters is answered by the object's deadline: with the object,
//   else with the plain segment.
// - A peer's request stays queued here until it is rendered, so requests cannot wait in a circle. It is
//   answered with the object, a refusal or "unavailable", and with progress reports until then.
// - What viewers keep asking for is ordered ahead (standing_orders.h), in the bundle that carries the last
//   segment's composites. Any other request is sent only if it saves more work than it costs, and never in
//   panic.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "render/creative_store.h"
#include "render/hedge_policy.h"
#include "render/object_store.h"
#include "render/owner_table.h"
#include "render/peer_channel.h"
#include "render/standing_orders.h"

namespace touchline::render {

struct delivery {
  absl::InlinedVector<waiter, 2> waiters;
  std::optional<combination> variant;  // nothing for the plain segment
  buffer_chain body;                   // empty if not even the source could be had
  bool redraws = false;                // as its source_key says
  bool slate = false;                  // likewise
  ad_window ads;                       // likewise
  bool boxes_only = false;             // it is a composite with no video
};

class delivery_sink {
 public:
  virtual ~delivery_sink() = default;
  [[nodiscard]] virtual bool waiting(waiter who) const = 0;
  /// Must not call the cache before it returns.
  virtual void deliver(const object_key& key, delivery ready) = 0;
  /// How long before their deadline composites must be given up, for everyone who waits to be answered in
  /// time. `slowdown` is that of this machine's compositing.
  virtual millis plain_lead_ms(double slowdown) = 0;
  /// While it is, old segments are not rendered.
  [[nodiscard]] virtual bool overloaded() const = 0;
};

struct render_context {
  util::scheduler& clock;
  rpc::transport& peers;
  cluster::map_view& view;
  cluster::gossip& gossip;
  cluster::peer_health& health;
  feed::follower& feed;
  render::compositor& compositor;
  executor run;
  std::uint32_t threads = 1;
  double cores = threads;  // its share of the host's, which is less where edges outnumber them
};

class render_cache final : peer_channel::receiver {
 public:
  render_cache(const render_context& context, delivery_sink& viewers);

  /// True if nobody here had asked for this object, so that the waiter is the cause of work.
  /// For a waiter who is `over_quota` it is rendered only when there is time to spare.
  bool get(const object_key& key, waiter who, bool over_quota, millis requested_ms);
  /// False if the source has not arrived, or is being fetched. It is delivered then.
  bool get_plain(const object_key& key, waiter who);
  /// The same for a reader that is no viewer. The source must have arrived. The body is empty if it cannot be
  /// had, and `done` may run before this returns.
  void read_plain(const source_key& key, std::function<void(const buffer_chain&)> done);
  /// Of a slate that has just come empty: its format can have none, so another machine would fail too.
  [[nodiscard]] bool has_no_slate(const source_key& key);
  /// Gives this machine's waiters the plain segment now, and cancels the work that only they wanted.
  void give_up(const object_key& key);
  void match_changed(const feed::match& match);

  [[nodiscard]] const creative_store& creatives() const { return creatives_; }
  /// Objects that viewers were waiting for when their source arrived are still to come.
  [[nodiscard]] bool in_burst() const { return burst_objects_ > 0; }
  /// Since the start: how many such objects there have been, and the time spent rendering.
  [[nodiscard]] std::uint64_t burst_objects_total() const { return burst_objects_total_; }
  [[nodiscard]] double busy_ms() const { return scheduler_.busy_ms(); }
  /// Nothing for a match that is not known here.
  [[nodiscard]] std::optional<node_id> owner_of(match_id match, combination variant) const;

 private:
  /// Requests for a whole segment that is still to come are not urgent, and are gathered into few messages.
  enum class routing : std::uint8_t { urgent, all };
  using variants_by_owner = std::map<node_id, std::vector<combination>>;

  // render_cache.cpp: sources, and this machine's viewers.
  source& open_source(const source_key& key);
  void source_arrived(const source_key& key, source& from, const feed::match& match);
  void load(const source_key& key, const feed::match& match, shared_bytes base);
  void prepare(const source_key& key, const feed::match& match, shared_bytes base);
  void tighten_deadlines(const source_key& key, source& from, const feed::match& match);
  void route_later(source& from, combination variant, object& wanted);
  void route_soon();
  void route(routing which);
  void route(const source_key& key, source& from);
  variants_by_owner take_unrouted(const source_key& key, source& from);
  void request(node_id owner, const object_key& key, const source& from, object& wanted);
  void order(const object_key& key, std::uint32_t viewers);
  void route_ahead();
  void render_here(const object_key& key, const source& from, object& wanted);
  void on_rendered(const object_key& key, buffer_chain body);
  void complete(const object_key& key, object& wanted, buffer_chain body, bool rendered_here);
  void deliver(const object_key& key, const source& from, absl::InlinedVector<waiter, 2> waiters,
               buffer_chain body);
  void deliver_plain(const object_key& key, source& from, absl::InlinedVector<waiter, 2> waiters);
  void send_plain_instead(const object_key& key);
  const buffer_chain& plain_of(const source_key& key, source& from);
  void leave_burst(object& wanted);
  void cancel_if_unwanted(object& wanted);

  // render_cache_parts.cpp: working ahead on a segment that is still open.
  void render_parts(const object_key& whole, object& wanted);
  void part_arrived(const source_key& whole, source& from);
  void cancel_parts(const object_key& whole, object& wanted);
  /// Renders the object on the spot. False unless its source only joins buffers.
  bool join(const object_key& key);
  void drop_part(const source_key& key, source& from);

  // render_cache_peers.cpp: serving site peers, and watching over what has been asked of them.
  void on_batch(node_id from, const source_key& key, const wire::batch& batch) override;
  void on_request(node_id from, const source_key& key, const wire::batch& batch);
  void on_refusal(node_id from, const object_key& key);
  void on_object(node_id from, const object_key& key, buffer_chain body) override;
  void on_slowdown(node_id from, double slowdown) override;
  void on_unavailable(node_id from) override;
  void release_answers();
  void cancel_request(node_id peer, const object_key& key);
  [[nodiscard]] bool spliced(const source_key& key) const;
  [[nodiscard]] bool worth_asking(const source_key& key, std::size_t objects, int messages) const;
  [[nodiscard]] double slowdown() const override { return std::max(scheduler_.slowdown(), threads_a_core_); }
  void review_soon();
  void review();
  bool renderer_is_down(const object& wanted);
  void fail_over(const object_key& key, source& from, object& wanted);
  void report_progress(const boost::unordered_flat_set<node_id>& owed);
  void hedge(std::vector<std::pair<std::uint32_t, object_key>> late);
  [[nodiscard]] bool has_time_to_spare() const;

  // render_cache_stealing.cpp: sharing out the end of a burst.

  void offer_help();
  void on_idle(node_id from) override;
  [[nodiscard]] bool worth_stealing(const source_key& key) const;

  util::scheduler& clock_;
  node_id self_;
  const cluster::map_view& view_;
  cluster::peer_health& health_;
  feed::follower& feed_;
  compositor& compositor_;
  double threads_a_core_;
  delivery_sink& viewers_;

  object_store store_;
  creative_store creatives_{clock_, feed_};
  render_scheduler scheduler_;
  owner_table owners_;
  peer_channel channel_;
  hedge_policy hedging_;
  standing_orders orders_;

  std::vector<object_key> to_join_;  // once nothing is walking over the objects
  bool may_offer_help_ = false;      // a source or a request has come since the last offer
  std::uint32_t burst_objects_ = 0;
  std::uint64_t burst_objects_total_ = 0;
  util::timer route_ahead_timer_;
  util::timer route_now_timer_;
  util::timer review_timer_;
  std::optional<millis> owing_since_ms_;  // or since the last report of progress
  prometheus::Counter& silent_peers_ = failover_counter("silent");
  prometheus::Counter& not_asked_for_ =
      util::counter("touchline_composites_unshared_total",
                    "Composites made here because asking their owner would have cost more.");
  prometheus::Counter& stolen_ =
      util::counter("touchline_composites_stolen_total",
                    "Composites requested from a site peer that had finished its own.");
};

}  // namespace touchline::render
