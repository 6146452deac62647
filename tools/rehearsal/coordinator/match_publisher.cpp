#include "rehearsal/coordinator/match_publisher.h"

namespace touchline::rehearsal {

match_publisher::match_publisher(coordinator_context& show, std::function<void()> on_air,
                                 std::function<void(const std::string&)> off_air)
    : show_(show),
      on_air_(std::move(on_air)),
      video_(show.play.match),
      events_(show.play.match),
      publisher_(show.loop,
                 {.origins = show.names.file().urls(ctl::process_role::origin),
                  .operator_token = show.names.file().operator_token,
                  .publisher_token = show.names.file().publisher_token,
                  .match = show.match,
                  .choices = show.names.catalogue(),
                  .feed_lead_ms = show.play.match.feed_lead_ms,
                  .end_match = false,
                  .http = show.connections},
                 video_, events_, observer(std::move(off_air))) {}

publishing::publisher_observer match_publisher::observer(std::function<void(const std::string&)> off_air) {
  return {.segment_sending = std::bind_front(&match_publisher::segment_sending, this),
          .segment_confirmed = std::bind_front(&match_publisher::segment_confirmed, this),
          .events_sending = std::bind_front(&match_publisher::events_sending, this),
          .events_confirmed = std::bind_front(&feed_log::events_confirmed, &log_),
          .finished = std::move(off_air)};
}

void match_publisher::segment_sending(segment_number number, millis own_time_ms, bool backlog) {
  const millis now_ms = show_.loop.wall_ms();
  wire::segment published;
  published.set_number(number);
  published.set_own_time_ms(own_time_ms);
  published.set_published_ms(now_ms);
  published.set_backlog(backlog);
  log_.segment_sending(std::move(published));
}

void match_publisher::segment_confirmed(segment_number number) {
  wire::news news;
  wire::segment& published = *news.mutable_segment() = log_.segment_confirmed(number);
  const millis now_ms = show_.loop.wall_ms();
  published.set_base_digest(digest_of(publishing::synthetic_base(show_.play.match, number)));
  // What piles up while the origins are down is flushed at once, like what an encoder held back.
  published.set_backlog(published.backlog() ||
                        show_.workers.facts().origins_lost(published.published_ms(), now_ms));
  show_.results.time(timing::publish, now_ms - published.published_ms(), number);
  show_.workers.tell(std::move(news));
  if (number == 0) {
    on_air_();
  }
}

void match_publisher::events_sending(std::span<const overlay::event> events) {
  for (const overlay::event& event : events) {
    if (auto incident = log_.event_sending(event.time_ms, event.canonical)) {
      wire::news news;
      *news.mutable_incident() = std::move(*incident);
      show_.workers.tell(std::move(news));
    }
  }
}

}  // namespace touchline::rehearsal
