// GET {n}.m4s, or one part of it, once its token has been checked. Each step is one function:
//
//   get -> admit -> hold -> advance -> await_lease -> await_object -> (the queue) -> check -> send
//                              ^____________|__________________________________________|
//                                 once it has the lease, or if what is ready is no longer what is due
//
// `advance` works out what is due (content.h), and `check` does so again at the instant of sending.
// A request usually comes before its segment does, and does all it can ahead, so that only `send` is left for
// the burst. At any step its `wait` can run out (on_deadline), or the feed can be lost (feed_changed).
// A streamed response goes through those steps once for each part: see segment_stream.h.
#pragma once

#include "edge/ad_decisions.h"
#include "edge/delivery/delivery_queue.h"
#include "edge/delivery/early_requests.h"
#include "edge/delivery/lifted_rules.h"
#include "edge/delivery/object_readers.h"
#include "edge/delivery/segment_admission.h"
#include "edge/delivery/segment_query.h"
#include "edge/delivery/segment_sender.h"
#include "edge/delivery/spare_queue.h"
#include "edge/delivery/unsent_old_video.h"

namespace touchline::edge {

class segment_handler final : render::delivery_sink, delivery_queue::writer, segment_stream::owner {
 public:
  segment_handler(const edge_context& edge, const render::front_context& rendering, viewer_link& link,
                  load_controller& load, delivery_stats& stats);

  void get(const session_request& request, std::uint64_t number);
  void match_changed(const feed::match& match);
  void feed_changed();
  /// Redirects the held request of a viewer who is being moved, instead of waiting for its next one.
  void redirect_now(viewer_slot& viewer);

  /// At once, unless an ad server's choice for that segment must be read first.
  void when_ads_known(const session_claims& session, const feed::match& match, segment_number number,
                      std::function<void()> done);
  /// Whether the session's pod has an ad in that segment. Every edge says the same, whatever it has sent.
  [[nodiscard]] bool shows_ads(const session_claims& session, const feed::match& match,
                               segment_number number) const;

  [[nodiscard]] const render::object_front& cache() const { return cache_; }
  render::object_front& cache() { return cache_; }
  /// For a reader that is no viewer. It is made only in spare time, and is empty if there has been none.
  void read_composite(const render::object_key& key, object_readers::callback done);
  spare_queue& spare() { return spare_; }
  ad_decisions& decisions() { return decisions_; }

 private:
  static constexpr std::uint16_t max_requests_a_session = 32;

  using id = util::wait_id;
  using step = segment_request::step;

  /// What is to become of a request whose object is ready.
  enum class verdict : std::uint8_t {
    send,
    stale,        // something else is due by now
    ended,        // its session was revoked while it was held
    absent_part,  // of a stream, which goes on without it
    no_slate,     // it is blacked out, in a format that can have none
  };

  /// False if it has refused the request, since that segment is neither here nor coming.
  bool is_available(const session_request& request, std::uint64_t number);
  void admit(const session_request& request, segment_number number, segment_query query);
  [[nodiscard]] cdn_use cdn_use_of(const session_request& request, std::uint64_t number,
                                   const segment_query& query, const viewer_slot* viewer) const;
  void acknowledge(const session_request& request, const viewer_slot* viewer);
  void hold(const session_request& request, viewer_slot& viewer, segment_number number,
            const segment_query& query);
  void park(segment_request request);
  void advance(id which);
  void await_lease(id which);
  void ask_for_lease(id which);
  /// Its viewer has a lease, and any ads that were chosen for it have been read.
  [[nodiscard]] bool is_known(const segment_request& request) const;
  /// No machine is expected to get a lease for it, so it is served here without preferences.
  [[nodiscard]] bool goes_without_lease(const viewer_slot& viewer) const;
  [[nodiscard]] bool lease_settled(const segment_request& request) const;
  void await_object(id which);
  void refuse_cut_off(id which);
  void finish(id which);

  // segment_handler_writes.cpp: from the cache, through the delivery queue, to the viewer.
  [[nodiscard]] bool waiting(id which) const override {
    return held_.parked(which) || readers_.waiting(which);
  }
  [[nodiscard]] bool plain_only() const override { return load_.plain_only(); }
  [[nodiscard]] bool overloaded() const override { return load_.overloaded(); }
  void deliver(const render::object_key& key, render::delivery ready) override;
  [[nodiscard]] bool in_burst() const override { return cache_.in_burst(); }
  void preload(std::span<const id> next) override;
  std::optional<delivery_queue::lane> lane_of(id which) override;
  [[nodiscard]] std::optional<millis> seat_of(id which) override;
  [[nodiscard]] millis due_ms(std::span<const id> together) override;
  [[nodiscard]] delivery_queue::spare_order order_behind(id which) override;
  bool divert(const delivery_queue::item& next) override;
  [[nodiscard]] std::optional<millis> download_ms(id which, const congestion::download_times& lines) override;
  /// False if the viewer is not to go to the CDN.
  bool shed(const delivery_queue::item& next);
  bool write(const delivery_queue::item& next) override;
  [[nodiscard]] verdict check(const segment_request& request, const render::delivery& ready,
                              const content& due);
  void send(id which, const render::delivery& ready);

  // segment_handler_deadlines.cpp: requests whose `wait`, or whose time for a lease, has run out.
  millis plain_lead_ms(double slowdown) override;
  [[nodiscard]] answer_deadlines deadlines() const;
  [[nodiscard]] bool worth_a_204(const segment_request& request) const;
  /// A stock player that is kept waiting goes from edge to edge, and would hold a place and a seat at each.
  [[nodiscard]] bool may_be_passing(const segment_request& request) const;
  /// True if it has finished such a request, or will look again before that time.
  bool watch_for_hang_up(id which, millis until_ms);
  void on_deadline(id which);
  /// The age at which a segment must go without its lease, for the link to carry all that wait in time.
  [[nodiscard]] millis lease_deadline_ms() const;
  void on_lease_timeout(id which);
  /// False if there is no other machine to try.
  bool try_other_replica(const segment_request& request, prometheus::Counter& why);
  void on_wait_over(id which);

  // segment_handler_changes.cpp: held requests whose session, match, feed or place has changed.
  void on_session_changed(sessions::lease_id lease);
  void note_waiting_viewers();
  void note_unclaimed(viewer_slot& viewer, const feed::match& match) const;
  /// False unless its viewer is being moved, and this request can be redirected.
  bool follow_move(id which);
  /// Every request for a segment that does not exist yet. `visit` may finish it.
  void for_each_early(absl::FunctionRef<void(id, const segment_request&)> visit);

  // segment_handler_ads.cpp
  /// What the viewer's pod has in the segment. Nothing if the pod is not known.
  [[nodiscard]] std::optional<ad_window> ads_due(const segment_request& request,
                                                 const model::ad_break& pause) const;
  /// By the preferences last known, and without any ads that this edge cannot show.
  [[nodiscard]] content content_for(const segment_request& request) const;
  [[nodiscard]] bool awaits_ads(const segment_request& request) const;
  /// If it does.
  void ask_for_ads(const segment_request& request, std::function<void()> done);
  /// It is in a break, and this edge has only just started, so another is likelier to have its ad.
  [[nodiscard]] bool is_too_soon_for_ads(const segment_request& request) const;
  /// Otherwise it would not decode, since only a segment's first part is sure to have a key frame.
  [[nodiscard]] bool follows_earlier_parts(const segment_request& request,
                                           const render::delivery& ready) const;
  [[nodiscard]] bool may_earn(const segment_request& request, const render::delivery& ready) const;

  // segment_handler_streams.cpp: from one part of a streamed response to the next.
  void pass_absent_part(id which);
  void await_reader(segment_request sent);
  void stream_drained(id which) override;
  void check_reader(id which);

  edge_context edge_;
  load_controller& load_;
  playback_monitor& playback_;
  seating seats_;
  segment_admission admission_;
  util::wait_list<segment_request> held_;
  util::wait_list<segment_request> draining_;  // streams whose last piece the socket has yet to take
  early_requests early_;
  std::size_t beside_burst_ = 0;  // of the held requests
  lifted_rules lifted_rules_;
  object_readers readers_;
  render::object_front cache_;
  ad_decisions decisions_{edge_};
  segment_sender sender_;
  delivery_queue queue_;
  spare_queue spare_;
  millis started_ms_;
  util::timer waiting_sweep_;
  prometheus::Counter& placed_elsewhere_ = redirect_counter("placement");
  prometheus::Counter& without_lease_ = redirect_counter("no_lease");
  prometheus::Counter& without_ads_ = redirect_counter("no_creatives");
  prometheus::Counter& cut_off_ = redirect_counter("not_current");
};

}  // namespace touchline::edge
