#include "edge/cdn/shared_route.h"

#include <fmt/format.h>

#include "admin/routes.h"
#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/availability.h"
#include "edge/rewind/recall.h"
#include "edge/routes/match_lookup.h"
#include "edge/served_init.h"
#include "feed/retention.h"
#include "model/further_bases.h"
#include "model/tracks.h"
#include "overlay/input/catalogue.h"
#include "overlay/pictures.h"
#include "pixels/mark.h"

namespace touchline::edge {
namespace {

/// Another site can have a segment, and name it to a viewer, this long before it comes here.
constexpr millis feed_lag_ms = 500;
/// The budget admits no more misses than fit in a period, beside this edge's own burst. The cache must wait
/// for longer than this.
constexpr millis spare_patience_ms = 3 * segment_period_ms / 2;

/// Whether any viewer of that segment could be shown it.
bool is_of(const model::seal& sealed, const shared_object& wanted) {
  const track_id track = wanted.source.track;
  if (!model::has_track(sealed, track) || model::is_gap(sealed, track) ||
      wanted.tag != shared_object::of(sealed, wanted.source).tag) {
    return false;
  }
  const bool clean = wanted.source.clean;
  const bool marked = !sealed.mark_key().empty();
  if (clean &&
      (marked || wanted.source.ads || model::find_base(sealed, track, model::clean_base) == nullptr)) {
    return false;
  }
  const std::optional<combination>& variant = wanted.variant;
  return !variant || (!model::is_separate_audio(sealed, track) && variant->mark <= pixels::mark_variants &&
                      (variant->mark != 0) == marked && *variant == overlay::in_picture(*variant, clean));
}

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
      [this, source = wanted->source] {
        const feed::match* match = edge_.feed.find(source.match);
        return edge_.outage.cut_off() || (match != nullptr && source.sequence < match->next());
      },
      feed_lag_ms, [this, wanted, reply] { recall(*wanted, reply); });
}

void shared_route::recall(const shared_object& wanted, const http::response_handle& reply) {
  const feed::match* match = edge_.feed.find(wanted.source.match);
  if (match == nullptr) {
    refuse_not_current(reply);
  } else if (!answered_if_closed(edge_, *match, reply)) {
    with_segment(
        edge_, {{}, reply, {}, *match, wanted.source.track}, wanted.source.sequence,
        [this, wanted](const session_request& recalled) { answer(recalled.match, wanted, recalled.reply); },
        !wanted.init);
  }
}

void shared_route::answer(const feed::match& match, const shared_object& wanted,
                          const http::response_handle& reply) {
  const render::source_key& source = wanted.source;
  if (const availability state = availability_of(match, source.sequence, edge_.feed.current());
      state != availability::present) {
    refuse(reply, state, match);
    return;
  }
  const model::seal& sealed = match.find(source.sequence)->sealed;
  if (!is_of(sealed, wanted)) {
    reply.problem(404, "The match has no such object. Use the URL that the viewer was given.");
  } else if (!can_make(match, sealed, wanted)) {
    reply.problem(503, "This machine lacks that object's ads, or its sponsor. Ask another edge.");
  } else if (wanted.init) {
    send_init(match, sealed, source.track, reply);
  } else if (wanted.variant) {
    send_composite({source, *wanted.variant}, reply);
  } else {
    send_plain(wanted, model::is_separate_audio(sealed, source.track) ? "audio/mp4" : "video/mp4",
               is_old(match, source.sequence), reply);
  }
}

bool shared_route::can_make(const feed::match& match, const model::seal& sealed,
                            const shared_object& wanted) const {
  const model::catalogue& choices = match.info.choices();
  return (!wanted.variant || overlay::in_catalogue(choices, *wanted.variant)) &&
         segments_.cache().creatives().can_show(wanted.source, choices.advertising(), sealed);
}

void shared_route::send_plain(const shared_object& wanted, std::string_view type, bool old,
                              const http::response_handle& reply) {
  segments_.cache().read_plain(wanted.source, [=, this](const render::buffer_chain& body) {
    if (old) {
      segments_.spare().add(http::size_of(body), [=, this](bool may_send) {
        may_send ? send(reply, type, body, http::traffic_class::spare) : refuse_for_link(reply);
      });
    } else {
      send(reply, type, body);
    }
  });
}

void shared_route::send_composite(const render::object_key& wanted, const http::response_handle& reply) {
  const auto fail = [this, reply] {
    refused_.Increment();
    edge_.cdn.pointers().misses().miss_failed();
    reply.problem(503, "This machine has had no time to spare for that object. Ask another edge.");
  };
  segments_.read_composite(wanted, [=, this](const render::buffer_chain& body) {
    if (body.empty()) {
      fail();
      return;
    }
    edge_.cdn.pointers().misses().miss_came(http::size_of(body));
    const auto in_turn = [=, this](bool may_send) {
      if (!may_send) {
        fail();
        return;
      }
      edge_.cdn.pointers().misses().miss_answered(http::size_of(body));
      send(reply, "video/mp4", body, http::traffic_class::spare);
    };
    segments_.spare().add(http::size_of(body), in_turn, spare_patience_ms);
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

void shared_route::send(const http::response_handle& reply, std::string_view type, http::buffer_chain body,
                        http::traffic_class traffic) {
  if (body.empty()) {
    reply.problem(503, "This machine could not get that object. Ask another edge.");
    return;
  }
  pulls_.Increment();
  reply.respond(
      {.content_type = type,
       .headers = fmt::format("Cache-Control: public, max-age={}, immutable\r\n", feed::retention_ms / 1000),
       .chain = body,
       .traffic = traffic});
}

}  // namespace touchline::edge
