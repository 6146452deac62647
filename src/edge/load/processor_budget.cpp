#include "edge/load/processor_budget.h"

#include <algorithm>
#include <utility>

#include "edge/load/capacity.h"

namespace touchline::edge {
namespace {

using util::priority;

constexpr auto viewers_work = {priority::prompt_reads, priority::writes, priority::compositing,
                               priority::reads};
constexpr auto callers_work = {priority::handshakes, priority::upkeep};

/// With fewer in a period, the work of their class is not their doing.
constexpr double min_callers = 10;
/// Of processor. The dearest that has been measured is 0.7.
constexpr double max_handshake_ms = 1;
/// Of what viewers have cost, from one period to the next. A dear burst is paid for from the slack.
constexpr double kept_a_period = 0.75;

}  // namespace

processor_budget::reading processor_budget::reading::since(const reading& before) const {
  reading spent{.processor_ms = processor_ms - before.processor_ms,
                .connections = connections - before.connections};
  std::ranges::transform(by_class, before.by_class, spent.by_class.begin(), [](auto now, auto then) {
    return io::class_time{now.processor_ms - then.processor_ms, now.elapsed_ms - then.elapsed_ms};
  });
  return spent;
}

io::class_time processor_budget::reading::of(std::initializer_list<priority> levels) const {
  io::class_time sum;
  for (const priority level : levels) {
    sum.processor_ms += by_class.at(util::index_of(level)).processor_ms;
    sum.elapsed_ms += by_class.at(util::index_of(level)).elapsed_ms;
  }
  return sum;
}

processor_budget::reading processor_budget::read() const {
  return {link_.processor_ms(), link_.times_by_class(), static_cast<double>(link_.connections_accepted())};
}

void processor_budget::wrote(std::uint32_t responses, millis elapsed_ms, double processor_ms) {
  period_.responses += responses;
  period_.processor_ms += processor_ms;
  writes_.record(responses, elapsed_ms, processor_ms, viewers_.watching());
}

void processor_budget::segment_sent(millis duration_ms, bool plain) {
  ++period_.segments;
  period_.video_ms += static_cast<double>(duration_ms);
  period_.some_plain = period_.some_plain || plain;
}

void processor_budget::end_period(double compositing_ms) {
  const period seen = std::exchange(period_, {});
  const reading began = std::exchange(period_began_, read());
  const reading spent = period_began_.since(began);
  if (spent.connections >= min_callers) {
    // Their class also closes connections and serves those who are behind, so a rise is believed by steps.
    // It is the cost in a crowd that matters, so a period counts by its callers, and not by its age.
    const double timed_ms = spent.of({priority::handshakes}).elapsed_ms;
    const double most_ms = handshake_ms() > 0 ? 1.5 * handshake_ms() * spent.connections : timed_ms;
    handshakes_.add(std::min(timed_ms, most_ms), spent.connections,
                    segment_period_ms / std::max<double>(handshakes_.ms, segment_period_ms));
  }
  // Those who have just come count by the video that they took, which may be none or several segments.
  const double throughout = std::min(std::exchange(served_, viewers_.watching()), viewers_.watching());
  const double viewers = std::max({throughout, seen.video_ms / segment_period_ms, 1.0});
  if (seen.responses == 0) {
    writes_.fade();
    viewers_alone_.add(0, viewers, kept_a_period);
    viewers_with_peers_.add(0, viewers, kept_a_period);
    return;
  }
  write_ms_ = seen.processor_ms / seen.responses;
  const io::class_time own = spent.of(viewers_work);
  const double timed_ms = own.processor_ms + spent.of(callers_work).processor_ms;
  const double with_peers = timed_ms > 0 ? spent.processor_ms / timed_ms : 1;
  const double writing_ms = spent.of({priority::writes}).processor_ms;
  const double besides_ms = (own.processor_ms * with_peers) + compositing_ms - writing_ms;
  // Plain segments hide what overlays cost, so that is remembered. Much of it is the same for any audience,
  // so a smaller one's is not scaled up.
  const double remembered_ms =
      seen.some_plain ? std::min(besides_writing_.ms, besides_writing_.each_ms() * viewers) : 0;
  if (besides_ms >= remembered_ms) {
    besides_writing_ = {besides_ms, viewers};
  }
  plain_saves_time_ = std::max(besides_ms, remembered_ms) > writing_ms;
  if (viewers < min_viewers_timed) {
    viewers_alone_ = viewers_with_peers_ = {};
    return;
  }
  if (seen.segments > viewers / 2) {
    segments_.add(own.elapsed_ms, seen.segments, kept_a_period);
  }
  viewers_alone_.add(own.elapsed_ms, viewers, kept_a_period);
  viewers_with_peers_.add(own.elapsed_ms * with_peers, viewers, kept_a_period);
}

/// Writes show a change within a burst.
double processor_budget::at_least_a_write(const cost& of_viewers) const {
  constexpr std::size_t many = 1000;
  return std::max(static_cast<double>(time_to_write_ms(many)) / many, of_viewers.each_ms());
}

double processor_budget::viewer_ms() const {
  return at_least_a_write(viewers_with_peers_);
}

double processor_budget::viewers_ms() const {
  return viewer_ms() * viewers_.watching();
}

loop_costs processor_budget::costs(double stock_share, double sound_share) const {
  loop_costs timed{.viewer_ms = viewer_ms(),
                   .newcomer_ms = at_least_a_write(viewers_alone_),
                   .requests_ms = viewers_alone_.each_ms(),
                   .displaced_ms = handshakes_if_displaced(stock_share, sound_share) * handshake_ms()};
  if (timed.requests_ms > 0 && write_ms_ > 0) {
    // The handshakes' class also serves those who are behind, which reconnecting adds nothing to.
    const double slowdown = std::max(at_least_a_write({}) / write_ms_, 1.0);
    timed.reconnecting_ms = timed.requests_ms + (handshakes_if_displaced(1, sound_share) *
                                                 std::min(handshake_ms(), max_handshake_ms * slowdown));
  }
  return timed;
}

}  // namespace touchline::edge
