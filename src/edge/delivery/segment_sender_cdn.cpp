// Answers that say where a segment's media is, in place of holding it. The choice is made as they are sent,
// under the same lease as any other, so a change of preferences reaches a CDN's viewer as soon.
#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/segment_sender.h"
#include "media/boxes.h"
#include "model/tunables.h"

namespace touchline::edge {
namespace {

/// An app asks at the live edge, so its miss waits behind this edge's own burst. It gives the CDN up after
/// 1.2 s, of which a cache may spend 500 ms on its lock. A stock player keeps segments behind, and can wait.
constexpr millis apps_patience_ms = 600;

miss_budget::room room_for_misses(const load_controller& load, const viewer_table& viewers, cdn_use use) {
  const double ms_per_byte = load.link_ms_per_byte();
  if (ms_per_byte == 0) {
    return {};
  }
  const auto burst_ms = static_cast<double>(load.time_to_carry_ms(viewers.live_here()));
  return {((tune::max_link_fill() * segment_period_ms) - burst_ms) / ms_per_byte,
          use == cdn_use::by_url ? miss_budget::no_limit : (apps_patience_ms - burst_ms) / ms_per_byte};
}

std::string names_of(const ad_window& ads, const model::advertising& all) {
  std::string names;
  for (const creative_id creative : ads.shown()) {
    names.append(names.empty() ? "" : ",").append(all.creatives(creative).name());
  }
  return names;
}

}  // namespace

std::optional<combination> segment_sender::affordable_variant(const segment_request& request,
                                                              const content& due, const model::seal& sealed,
                                                              std::size_t bytes) {
  if (!due.variant || load_.plain_only()) {
    return std::nullopt;
  }
  const viewer_slot& viewer = *request.viewer;
  cdn_pointers& cdns = edge_.cdn.pointers();
  const bool fits = cdns.affords(cdns.cdn_for(viewer.place.session.session, viewer.cdn),
                                 shared_object::of(sealed, request.key_for(due).source, due.variant), bytes,
                                 room_for_misses(load_, edge_.viewers, request.cdn));
  over_budget_.Increment(fits ? 0 : 1);
  return fits ? due.variant : std::nullopt;
}

bool segment_sender::point_to_cdn(http::response& response, const segment_request& request,
                                  const render::delivery& ready, const model::seal& sealed) {
  if (!request.by_cdn || ready.slate) {
    return false;
  }
  viewer_slot& viewer = *request.viewer;
  cdn_pointers& cdns = edge_.cdn.pointers();
  const content there{.variant = request.is_audio() || request.takes_boxes() ? std::nullopt : ready.variant,
                      .ads = ready.ads,
                      .clean = request.shows.clean};
  const cdn_index at = cdns.cdn_for(viewer.place.session.session, viewer.cdn);
  const std::string url = cdns.url_of(
      at, shared_object::of(sealed, request.key_for(there).source, there.variant), edge_.view.self());
  viewer.cdn.pointed(request.is_audio()) = {{request.number, request.track}, at};
  if (request.cdn == cdn_use::by_url) {
    response = {.status = 307};
    responses_.add_header(response, "Location", url);
    if (ready.ads) {
      responses_.add_header(response, "Touchline-Ads",
                            names_of(ready.ads, request.match->info.choices().advertising()));
    }
    return true;
  }
  responses_.add_header(response, "Touchline-Video", url);
  response.chain = {};
  response.traffic = http::traffic_class::pointer;
  response.on_delivered = nullptr;
  if (ready.variant && request.takes_boxes()) {
    const std::string_view composite = *ready.body.front();
    std::string_view video = composite;
    media::take_box(video);
    part_box_.assign(response.body).append(composite.substr(0, composite.size() - video.size()));
    response.body = part_box_;
  }
  return true;
}

/// A player that was failed by the CDN asks for the same segment again. But some skip it, so nothing counts
/// once the probe has found that CDN failing.
void segment_sender::count_pointed(viewer_slot& viewer, const feed::match& match, segment_number asked) {
  const std::optional<impression> shown = std::exchange(viewer.cdn.uncounted, std::nullopt);
  const std::optional<cdn_pointer>& pointer = viewer.cdn.video_pointed;
  if (shown && pointer && asked == pointer->to.number + 1 && edge_.cdn.pointers().works(pointer->at)) {
    deliveries_.count_redirect(match, pointer->to.track, viewer.place.session.session, *shown);
  }
}

}  // namespace touchline::edge
