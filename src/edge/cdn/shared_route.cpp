#include "edge/cdn/shared_route.h"

#include <fmt/format.h>

#include "admin/routes.h"
#include "edge/delivery/availability.h"
#include "edge/routes/match_lookup.h"
#include "edge/served_init.h"
#include "feed/retention.h"
#include "model/tracks.h"

namespace touchline::edge {
namespace {

/// Another site can have a segment, and name it to a viewer, this long before it comes here.
constexpr millis feed_lag_ms = 500;

}  // namespace

void shared_route::get(const http::request& request, const http::response_handle& reply) {
  if (!admin::authorise(request, reply, secrets_.cdn_token, "CDN")) {
    return;
  }
  const std::optional<shared_object> wanted = shared_object::parse(request.path);
  if (!wanted || request.verb != http::method::get) {
    reply.problem(404, "The shared route has only the objects whose URLs viewers are given.");
    return;
  }
  edge_.feed_waiters.wait(
      [this, wanted] {
        const feed::match* match = edge_.feed.find(wanted->match);
        return edge_.outage.cut_off() || (match != nullptr && wanted->number < match->next());
      },
      feed_lag_ms, [this, wanted, reply] { answer(*wanted, reply); });
}

void shared_route::answer(const shared_object& wanted, const http::response_handle& reply) {
  const feed::match* match = edge_.feed.find(wanted.match);
  if (match == nullptr) {
    refuse_not_current(reply);
    return;
  }
  if (answered_if_closed(edge_, *match, reply)) {
    return;
  }
  if (const availability state = availability_of(*match, wanted.number, edge_.feed.current());
      state != availability::present) {
    refuse(reply, state, *match);
    return;
  }
  const model::seal& sealed = match->find(wanted.number)->sealed;
  if (!model::has_track(sealed, wanted.track) || model::is_gap(sealed, wanted.track) ||
      wanted != shared_object::of(sealed, wanted.track, wanted.init)) {
    reply.problem(404, "The match has no such object. Use the URL that the viewer was given.");
  } else if (wanted.init) {
    send_init(*match, sealed, wanted.track, reply);
  } else {
    send_segment(wanted, model::is_separate_audio(sealed, wanted.track) ? "audio/mp4" : "video/mp4",
                 is_old(*match, wanted.number), reply);
  }
}

/// Many viewers wait for each live object, so it goes at once, and this edge's own viewers make way for it.
void shared_route::send_segment(const shared_object& wanted, std::string_view type, bool old,
                                const http::response_handle& reply) {
  cache_.read_plain({wanted.match, wanted.number, wanted.track}, [=, this](const render::buffer_chain& body) {
    if (old) {
      spare_.add(http::size_of(body),
                 [=, this](bool may_send) { may_send ? send(reply, type, body) : refuse_for_link(reply); });
    } else {
      send(reply, type, body);
    }
  });
}

void shared_route::send_init(const feed::match& match, const model::seal& sealed, track_id track,
                             const http::response_handle& reply) {
  const std::string& hash = model::init_hash(sealed, track);
  if (hash.empty()) {
    reply.problem(404, "That segment has no initialisation segment.");
    return;
  }
  read_served_init(
      edge_, match, hash,
      match.info.choices().has_protection() ? std::optional(sealed.keys().current()) : std::nullopt,
      [this, reply](const shared_bytes& init) {
        send(reply, "video/mp4", init ? render::buffer_chain{init} : render::buffer_chain{});
      });
}

void shared_route::send(const http::response_handle& reply, std::string_view type, http::buffer_chain body) {
  if (body.empty()) {
    reply.problem(503, "This machine could not get that object. Ask another edge.");
    return;
  }
  pulls_.Increment();
  reply.respond(
      {.content_type = type,
       .headers = fmt::format("Cache-Control: public, max-age={}, immutable\r\n", feed::retention_ms / 1000),
       .chain = body,
       .traffic = http::traffic_class::pointer});
}

}  // namespace touchline::edge
