#include "edge/delivery/delivery_core.h"

namespace touchline::edge {

delivery_core::delivery_core(const delivery_context& context)
    : health_(context.clock, context.inbox, context.view, context.control.health()),
      urls_(context.view, context.signer, context.shared_urls),
      viewers_(context.clock, context.sessions),
      screens_(context.clock, context.sessions, viewers_, context.feed),
      load_(context.clock, context.view, context.link, viewers_, renditions_,
            context.control.load().outlook()->terms),
      door_(context.clock, context.link,
            [this] { return door::conditions{viewers_.count(), health_.panicking(), health_.loops()}; }),
      cdn_(context.clock, context.time, viewers_, load_, context.cdns, context.cdn_secret),
      stats_(context.clock, context.on_wait),
      feed_waiters_(context.clock, util::priority::reads),
      placement_({context.clock, context.inbox, context.loop.index, context.view, health_, context.feed,
                  viewers_, load_, [this](viewer_slot& viewer) { segments_.redirect_now(viewer); }},
                 context.control.load()),
      edge_{context.clock,
            context.view,
            context.feed,
            context.outage,
            feed_waiters_,
            health_,
            context.sessions,
            context.time,
            placement_,
            context.signer,
            urls_,
            viewers_,
            renditions_,
            screens_,
            cdn_,
            context.control.old_video(),
            context.loop},
      segments_(
          edge_,
          {context.clock, context.inbox, context.feed, context.control.cache().address(), context.loop.index},
          context.link, load_, stats_) {
  load_.keep_time_for_reconnecting(context.control.context().placement.capacity == 0);
  health_.answer_with([this] { return loop_health{viewers_.count() > 0, load_.short_of_processor()}; });
  context.feed.watch([this](const feed::match& match) {
    segments_.match_changed(match);
    renditions_.match_changed(match);
    load_.match_changed(match);
    feed_waiters_.notify();
  });
  context.outage.watch_feed([this] {
    segments_.feed_changed();
    feed_waiters_.notify();
  });
}

}  // namespace touchline::edge
