// GET /v1/shared/…: plain segments, sound and initialisation segments, for the CDN alone.
//
// It has no session, and an answer never changes or stands in for another. Its bytes come from where a
// session's plain ones do, so a protected match is as encrypted here as there.
#pragma once

#include "cluster/config/secrets.h"
#include "edge/cdn/cdn_urls.h"
#include "edge/delivery/spare_queue.h"
#include "edge/edge_context.h"
#include "render/object_front.h"

namespace touchline::edge {

class shared_route {
 public:
  shared_route(const edge_context& edge, render::object_front& cache, spare_queue& spare,
               const cluster::keys& secrets)
      : edge_(edge), cache_(cache), spare_(spare), secrets_(secrets) {}

  void get(const http::request& request, const http::response_handle& reply);

 private:
  void answer(const shared_object& wanted, const http::response_handle& reply);
  void send_segment(const shared_object& wanted, std::string_view type, bool old,
                    const http::response_handle& reply);
  void send_init(const feed::match& match, const model::seal& sealed, track_id track,
                 const http::response_handle& reply);
  void send(const http::response_handle& reply, std::string_view type, http::buffer_chain body);

  const edge_context& edge_;
  render::object_front& cache_;
  spare_queue& spare_;
  const cluster::keys& secrets_;
  prometheus::Counter& pulls_ =
      util::counter("touchline_cdn_pulls_total", "Objects that the CDN got from this edge.");
};

}  // namespace touchline::edge
