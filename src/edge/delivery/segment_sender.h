// The step `send` of a segment request: the last checks, the response, and the counts that follow from it.
//
// Invariant: a segment is written only under a lease checked at that instant, in the variant that the lease
// names. The exceptions are audio, which is the same for all, and a plain segment with no preferences, when
// no machine can reach the replicas. A part's picture always shows the variant that its metadata names.
#pragma once

#include "edge/delivery/delivery_counter.h"
#include "edge/delivery/delivery_stats.h"
#include "edge/delivery/response_builder.h"
#include "edge/delivery/segment_request.h"
#include "edge/load/load_controller.h"
#include "render/object_front.h"

namespace touchline::edge {

/// It is a part that builds on the bands or the ad of earlier ones, and the player may have had others.
bool needs_redrawing(const segment_request& request, const render::delivery& ready);

class segment_sender {
 public:
  segment_sender(const edge_context& edge, load_controller& load, delivery_stats& stats,
                 delivery_counter::listener on_delivery);

  /// False if it has not answered: the lease has lapsed or another variant is `due`, or it needs_redrawing().
  bool send(const segment_request& request, const render::delivery& ready, const content& due, bool may_earn);
  /// The viewer has asked for that segment's picture. If it was pointed to a CDN for the one before, it has
  /// had that.
  void count_pointed(viewer_slot& viewer, const feed::match& match, segment_number asked);
  /// For a stream whose segment has closed with the parts that it has sent.
  void end_stream(const segment_request& request);
  /// The 204 for a `wait` that has run out.
  void send_nothing_yet(const http::response_handle& reply, const viewer_slot& viewer,
                        const feed::match& match, segment_number wanted);

 private:
  /// A machine that is slow says so, and how long to wait for the segment that is `wanted` next.
  void add_load(http::response& response, const feed::match& match, segment_number wanted);
  void send_video(const segment_request& request, const render::delivery& ready, const feed::held_seal& seal,
                  const std::optional<sessions::preferences>& chosen, bool may_earn, millis now_ms);
  /// What the head of any video says, and when its bytes expire.
  void describe_video(http::response& response, const segment_request& request, const render::delivery& ready,
                      const feed::held_seal& seal, const std::optional<sessions::preferences>& chosen,
                      millis now_ms);
  [[nodiscard]] std::function<millis()> expiry_of(const segment_request& request, const feed::held_seal& seal,
                                                  const std::optional<sessions::preferences>& chosen,
                                                  millis now_ms) const;
  void respond(const segment_request& request, const feed::held_seal& seal, http::response& response,
               millis now_ms);
  /// Parts count towards a viewer's rate as they leave, or one that came late would make viewers look dear.
  void count_parts(const segment_request& request, int parts);
  void count_segment(const segment_request& request, const feed::held_seal& seal, bool plain, millis now_ms);

  // segment_sender_cdn.cpp
  /// The overlay that is due, unless the CDN's fetching it would take more than this edge can spare.
  std::optional<combination> affordable_variant(const segment_request& request, const content& due,
                                                const model::seal& sealed, std::size_t bytes);
  /// If the request's media is to come from the CDN, takes it out of the response, and says where it is.
  bool point_to_cdn(http::response& response, const segment_request& request, const render::delivery& ready,
                    const model::seal& sealed);

  // segment_sender_streams.cpp
  void begin_stream(const segment_request& request, http::response& start);
  void stream_video(const segment_request& request, const render::delivery& ready,
                    const feed::held_seal& seal, const std::optional<sessions::preferences>& chosen,
                    const std::optional<impression>& shown, millis now_ms);
  /// Sends a piece after the first. If the segment ends with it, its receipt follows.
  void continue_stream(const segment_request& request, const feed::held_seal& seal, http::body_piece piece,
                       millis now_ms);

  const edge_context& edge_;
  load_controller& load_;
  delivery_stats& stats_;
  response_builder responses_;
  delivery_counter deliveries_;
  prometheus::Counter& slates_ = util::counter("touchline_slates_sent_total",
                                               "Segments sent as slates, to viewers who are blacked out.");
  prometheus::Counter& pointed_ = util::counter(
      "touchline_cdn_segments_total", "Segments of video that viewers were told to get from the CDN.");
  prometheus::Counter& over_budget_ = util::counter(
      "touchline_cdn_plain_total",
      "Those of them that were plain, since the edge had no room for more of the CDN's misses.");
  std::string part_box_;
  std::string last_box_;
};

}  // namespace touchline::edge
