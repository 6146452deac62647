// Coalesces the requests of this machine's viewer loops (object_front.h) and of its site peers, and gets each
// object once: from the peer that owns its variant, or from this machine's scheduler. It is on the control
// loop, and knows no viewer.
//
// Invariants:
// - A front is told of a source before any of its objects, and again when that source is evicted.
// - The fronts keep their viewers' deadlines, so nothing here makes video late.
// - A peer's request stays queued here until it is rendered, so requests cannot wait in a circle. It is
//   answered with the object, a refusal or "unavailable", and with progress reports until then.
// - What viewers keep asking for is ordered ahead (standing_orders.h), in the bundle that carries the last
//   segment's composites. Any other request is sent only if it saves more work than it costs, and never in
//   panic.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "render/creative_store.h"
#include "render/front_channel.h"
#include "render/hedge_policy.h"
#include "render/object_store.h"
#include "render/owner_table.h"
#include "render/peer_channel.h"
#include "render/standing_orders.h"

namespace touchline::render {

struct render_context {
  util::scheduler& clock;
  util::mailbox& inbox;
  rpc::transport& peers;
  cluster::map_view& view;
  cluster::gossip& gossip;
  cluster::peer_health& health;
  feed::follower& feed;
  render::compositor& compositor;
  executor run;
  std::uint32_t threads = 1;
  double cores = threads;  // its share of the host's, which is less where edges outnumber them
  std::function<bool(node_id)> is_slow = [](node_id) { return false; };  // as cluster::slow_machines says
};

class render_cache final : peer_channel::receiver {
 public:
  /// The feed must not be run once this has gone.
  explicit render_cache(const render_context& context);

  [[nodiscard]] const util::address<render_cache>& address() const { return address_.address(); }
  /// These two are for the fronts.
  void add_front(front_id id, const util::address<object_front>& front) { fronts_.add(id, front); }
  void apply(const front_wants& wants);

  /// Since the start: the objects that viewers here were waiting for when their source arrived, and the time
  /// spent rendering.
  [[nodiscard]] std::uint64_t burst_objects_total() const { return burst_objects_total_; }
  [[nodiscard]] double busy_ms() const { return scheduler_.busy_ms(); }
  /// As render_scheduler::needed_ms().
  [[nodiscard]] double needed_ms() const { return scheduler_.needed_ms(); }
  /// Nothing for a match that is not known here.
  [[nodiscard]] std::optional<node_id> owner_of(match_id match, combination variant) const;

 private:
  /// Requests for a whole segment that is still to come are not urgent, and are gathered into few messages.
  enum class routing : std::uint8_t { urgent, all };
  using variants_by_owner = std::map<node_id, std::vector<combination>>;

  // render_cache_fronts.cpp: what this machine's viewer loops want, and what they are told.
  void on_wanted(front_id front, const object_key& key, source& from, const front_wants::object& asked);
  void on_given_up(front_id front, const object_key& key);
  void tell_source(front_id front, const source_key& key, const source& from);
  /// With an empty body, the fronts that wait make do with what they have.
  void tell_object(const object_key& key, object& wanted, const buffer_chain& body);
  /// It will not come for this machine's viewers, so the work that only they wanted is cancelled.
  void give_up(const object_key& key);

  // render_cache.cpp: sources, and where their objects come from.
  void match_changed(const feed::match& match);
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
  void order(const object_key& key, std::uint32_t viewers, bool waited_for);
  void route_ahead();
  void render_here(const object_key& key, const source& from, object& wanted);
  void on_rendered(const object_key& key, buffer_chain body);
  void on_batch_rendered();
  void complete(const object_key& key, object& wanted, buffer_chain body, bool rendered_here);
  void cancel_if_unwanted(object& wanted);

  // render_cache_parts.cpp: working ahead on a segment that is still open.
  void render_parts(const object_key& whole, object& wanted);
  void part_arrived(const source_key& whole, source& from);
  void cancel_parts(const object_key& whole, object& wanted);
  void drop_part(const source_key& key, source& from);

  // render_cache_peers.cpp: serving site peers, and watching over what has been asked of them.
  void on_batch(node_id from, const source_key& key, const wire::batch& batch) override;
  void on_request(node_id from, const source_key& key, const wire::batch& batch);
  void on_refusal(node_id from, const object_key& key);
  void on_object(node_id from, const object_key& key, buffer_chain body) override;
  void on_bundle_end(node_id from, double slowdown) override;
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
  [[nodiscard]] millis late_after_ms(const burst_progress& burst, const object& wanted) const;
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

  /// An ejected machine's composites come from its peers, however slow its own threads are.
  front_channel fronts_{clock_, [this] { return owners_.usable(self_) ? scheduler_.slowdown() : 1; }};
  object_store store_;
  creative_store creatives_{clock_, feed_, std::bind_front(&front_channel::tell_all, &fronts_)};
  render_scheduler scheduler_;
  owner_table owners_;
  peer_channel channel_;
  hedge_policy hedging_;
  standing_orders orders_;

  bool holds_urgent_answers_ = false;  // for which peers' viewers are waiting
  bool may_offer_help_ = false;        // a source or a request has come since the last offer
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
  util::addressee<render_cache> address_;
};

}  // namespace touchline::render
