// GET /v1/shared/…: the objects of shared_object.h, for the CDN alone.
//
// It has no session, and an answer never changes or stands in for another. Its bytes come from where a
// session's do, so a protected match is as encrypted here as there.
//
// Plain segments, ads and sound are few, and many viewers wait for each, so the live ones go at once. A
// composite is made and sent only in time that this edge's own viewers leave spare.
#pragma once

#include "cluster/config/secrets.h"
#include "edge/cdn/shared_object.h"
#include "edge/delivery/segment_handler.h"

namespace touchline::edge {

class shared_route {
 public:
  shared_route(const edge_context& edge, segment_handler& segments, const cluster::keys& secrets)
      : edge_(edge), segments_(segments), secrets_(secrets) {}

  void get(const http::request& request, const http::response_handle& reply);

 private:
  void recall(const shared_object& wanted, const http::response_handle& reply);
  void answer(const feed::match& match, const shared_object& wanted, const http::response_handle& reply);
  /// Whether this edge knows its combination, or has its ads.
  [[nodiscard]] bool can_make(const feed::match& match, const model::seal& sealed,
                              const shared_object& wanted) const;
  void send_plain(const shared_object& wanted, std::string_view type, bool old,
                  const http::response_handle& reply);
  void send_composite(const render::object_key& wanted, const http::response_handle& reply);
  void send_init(const feed::match& match, const model::seal& sealed, track_id track,
                 const http::response_handle& reply);
  void send(const http::response_handle& reply, std::string_view type, http::buffer_chain body,
            http::traffic_class traffic = http::traffic_class::pointer);

  const edge_context& edge_;
  segment_handler& segments_;
  const cluster::keys& secrets_;
  prometheus::Counter& pulls_ =
      util::counter("touchline_cdn_pulls_total", "Objects that the CDN got from this edge.");
  prometheus::Counter& refused_ =
      util::counter("touchline_cdn_pulls_refused_total",
                    "Composites that this edge had no time to make or send for a CDN.");
};

}  // namespace touchline::edge
