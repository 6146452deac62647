// GET {n}.m4s, or one part of it, once its token has been checked. Each step is one function:
//
//   get -> admit -> await_lease -> await_object -> send
//                        ^______________|____________|    if the lease has lapsed or the preferences changed
//
// A request usually comes before its segment does, and does all it can ahead, so that only `send` is left for
// the burst. At any step its `wait` can run out (on_deadline), or the feed can be lost (feed_changed).
//
// Invariant: a segment is written only under a lease checked at that instant, in the variant that the lease
// names. The exceptions are audio, which is the same for all, and a plain segment with no preferences, when
// no machine can reach the replicas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "edge/delivery/delivery_counter.h"
#include "edge/delivery/delivery_queue.h"
#include "edge/delivery/delivery_stats.h"
#include "edge/delivery/response_builder.h"
#include "edge/delivery/segment_admission.h"
#include "edge/delivery/segment_request.h"

namespace touchline::edge {

class segment_handler final : render::delivery_sink, delivery_queue::writer {
 public:
  segment_handler(const edge_context& edge, const render::render_context& rendering, viewer_link& link,
                  load_meter& load, delivery_stats& stats);

  void get(const session_request& request, std::uint64_t number);
  void match_changed(const feed::match& match);
  void feed_changed();
  /// Redirects the held request of a viewer who is being moved, instead of waiting for its next one.
  void redirect_now(viewer_slot& viewer);

  [[nodiscard]] const render::render_cache& cache() const { return cache_; }

 private:
  using id = util::wait_id;
  using step = segment_request::step;

  void acknowledge(const session_request& request, const viewer_slot* viewer);
  void hold(const session_request& request, viewer_slot& viewer, segment_number number, std::uint16_t part,
            millis wait_ms, bool has_wait);
  void advance(id which);
  void await_lease(id which);
  void await_object(id which);
  void send(id which, const render::delivery& ready);
  void finish(id which);

  [[nodiscard]] millis answer_from_ms(const segment_request& request) const;
  [[nodiscard]] bool needs_plain(const segment_request& request) const;
  void watch_burst();
  void on_deadline(id which);
  void on_lease_timeout(id which);
  void on_wait_over(id which);
  void on_session_changed(sessions::lease_id lease);
  /// Answers every request for a segment that does not exist with `refuse`, if that returns true.
  void refuse_early(absl::FunctionRef<bool(const segment_request&)> refuse);

  // For the cache.
  [[nodiscard]] bool waiting(id which) const override { return held_.parked(which); }
  void deliver(const render::object_key& key, render::delivery ready) override;
  [[nodiscard]] millis time_to_answer_ms() const override;
  [[nodiscard]] bool overloaded() const override { return load_.overloaded(); }
  // For the delivery queue.
  void preload(std::span<const id> next) override;
  std::optional<delivery_queue::lane> lane_of(id which) override;
  bool write(const delivery_queue::item& next) override;
  [[nodiscard]] bool in_burst() const override { return cache_.in_burst(); }

  /// Since its segment reached the site.
  [[nodiscard]] millis age_ms(const segment_request& request) const;

  edge_context edge_;
  load_meter& load_;
  delivery_stats& stats_;
  segment_admission admission_;
  util::wait_list<segment_request> held_;
  /// How many of those are for each segment that does not exist yet, and their sum.
  absl::flat_hash_map<std::tuple<match_id, segment_number, std::uint16_t>, std::uint32_t> early_;
  std::size_t early_count_ = 0;
  render::render_cache cache_;
  response_builder responses_;
  delivery_counter deliveries_;
  delivery_queue queue_;
  util::timer burst_timer_;
  millis started_ms_;
  prometheus::Counter& placed_elsewhere_ = redirect_counter("placement");
  prometheus::Counter& without_lease_ = redirect_counter("no_lease");
  prometheus::Counter& cut_off_ = redirect_counter("not_current");
};

}  // namespace touchline::edge
