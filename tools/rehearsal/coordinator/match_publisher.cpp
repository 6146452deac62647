#include "rehearsal/coordinator/match_publisher.h"

#include <fmt/format.h>

#include "media/parts.h"

namespace touchline::rehearsal {
namespace {

/// An encoder cannot send a segment before its last frame is filmed. The rest is for the error in clocks.
constexpr millis encoding_delay_ms = segment_period_ms + 500;

}  // namespace

match_publisher::match_publisher(coordinator_context& context, ladder_video* ladder,
                                 std::function<void()> on_started,
                                 std::function<void(const std::string&)> feed_ended)
    : context_(context),
      ladder_(ladder),
      on_started_(std::move(on_started)),
      video_(context.settings.match),
      events_(context.settings.match),
      publisher_(
          context.loop,
          {.origins = context.names.file().urls(ctl::process_role::origin),
           .operator_token = context.names.file().operator_token,
           .publisher = [&context] { return publishing::credentials{context.names.file().publisher_token}; },
           .match = context.match,
           .choices = context.names.catalogue(),
           .feed_lead_ms = context.settings.match.feed_lead_ms,
           .min_video_delay_ms = ladder != nullptr ? encoding_delay_ms : 0,
           .parts = context.settings.match.parts,
           .end_match = false,
           .http = context.connections},
          ladder != nullptr ? static_cast<publishing::video_source&>(*ladder) : video_, events_,
          observer(std::move(feed_ended))) {}

publishing::publisher_observer match_publisher::observer(std::function<void(const std::string&)> feed_ended) {
  return {.segment_sending = std::bind_front(&match_publisher::segment_sending, this),
          .part_sending = std::bind_front(&match_publisher::part_sending, this),
          .segment_closed_short = std::bind_front(&match_publisher::segment_closed_short, this),
          .segment_confirmed = std::bind_front(&match_publisher::segment_confirmed, this),
          .events_sending = std::bind_front(&match_publisher::events_sending, this),
          .events_confirmed = std::bind_front(&feed_log::events_confirmed, &log_),
          .finished = std::move(feed_ended)};
}

void match_publisher::segment_sending(segment_number number, millis own_time_ms, bool backlog) {
  const millis now_ms = context_.loop.wall_ms();
  wire::segment published;
  published.set_number(number);
  published.set_own_time_ms(own_time_ms);
  published.set_published_ms(now_ms);
  parts_sent_ms_.clear();
  published.set_backlog(backlog);
  log_.segment_sending(std::move(published));
}

void match_publisher::part_sending(segment_number number, bool backlog) {
  wire::segment& published = log_.sending(number);
  published.set_published_ms(parts_sent_ms_.emplace_back(context_.loop.wall_ms()));
  published.add_parts_published_ms(published.published_ms());
  published.set_backlog(backlog);
}

void match_publisher::describe_video(wire::segment& published, std::uint32_t parts_kept) const {
  if (ladder_ != nullptr) {
    ladder_->describe(published, parts_kept);
    return;
  }
  const std::string base = publishing::synthetic_base(context_.settings.match, published.number());
  const std::string_view last =
      parts_kept == 0 ? std::string_view(base)
                      : media::split_parts(base, context_.settings.match.parts).at(parts_kept - 1);
  published.set_base_digest(digest_of({base.data(), last.end()}));
}

/// It is late from the last part that it kept, but for the wait for a stalled publisher, and is timed apart.
void match_publisher::segment_closed_short(segment_number number, std::uint32_t parts_kept) {
  wire::segment& published = log_.sending(number);
  describe_video(published, parts_kept);
  published.set_published_ms(parts_sent_ms_.at(parts_kept - 1) +
                             excused_wait_ms(stall_ms(parts_sent_ms_, parts_kept, context_.loop.wall_ms())));
  published.set_backlog(true);
  context_.results.add(count::closed_short, 0);
  if (!closing_short_is_explained(context_.workers.facts(), context_.names.origins(), parts_sent_ms_,
                                  parts_kept, context_.loop.wall_ms())) {
    context_.results.find(topic::bytes, [&] {
      return fmt::format(
          "segment {} closed short with {} parts, though the next was sent on time and no fault held an "
          "origin",
          number, parts_kept);
    });
  }
}

void match_publisher::segment_confirmed(segment_number number) {
  wire::update update;
  wire::segment& published = *update.mutable_segment() = log_.segment_confirmed(number);
  const millis now_ms = context_.loop.wall_ms();
  if (published.base_digest() == 0 && published.renditions().empty()) {
    describe_video(published, 0);
  }
  published.set_disturbed(
      context_.workers.facts().any_under_fault(context_.names.origins(), published.published_ms(), now_ms));
  // What piles up while the origins are down is flushed at once, like what an encoder held back.
  published.set_backlog(published.backlog() ||
                        context_.workers.facts().origins_lost(published.published_ms(), now_ms));
  if (number >= first_timed_segment(context_.settings)) {
    context_.results.time(timing::publish, now_ms - published.published_ms(), number);
  }
  context_.workers.broadcast(std::move(update));
  if (number == first_timed_segment(context_.settings)) {
    on_started_();
  }
}

void match_publisher::events_sending(std::span<const overlay::event> events) {
  for (const overlay::event& event : events) {
    if (auto incident = log_.event_sending(event.time_ms, event.canonical)) {
      wire::update update;
      *update.mutable_incident() = std::move(*incident);
      context_.workers.broadcast(std::move(update));
    }
  }
}

}  // namespace touchline::rehearsal
