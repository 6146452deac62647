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

/// With fewer, a busy loop is not their doing.
constexpr std::uint32_t min_viewers = 100;
/// With fewer in a period, the work of their class is not their doing.
constexpr double min_callers = 10;
/// The clock counts whole milliseconds.
constexpr double stretch_prior_ms = 2;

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

double processor_budget::reading::with_peers_ms(const io::class_time& kind) const {
  const double timed_ms = of(viewers_work).processor_ms + of(callers_work).processor_ms;
  return timed_ms > 0 ? processor_ms * kind.processor_ms / timed_ms : 0;
}

processor_budget::reading processor_budget::read() const {
  return {link_.processor_ms(), link_.times_by_class(), static_cast<double>(link_.connections_accepted())};
}

void processor_budget::wrote(std::uint32_t responses, millis elapsed_ms, double processor_ms) {
  period_.responses += responses;
  period_.elapsed_ms += static_cast<double>(elapsed_ms);
  period_.processor_ms += processor_ms;
  writes_.record(responses, elapsed_ms, viewers_.watching());
}

void processor_budget::segment_sent(millis duration_ms, bool plain) {
  period_.video_ms += static_cast<double>(duration_ms);
  period_.some_plain = period_.some_plain || plain;
}

void processor_budget::end_period(double compositing_ms) {
  const period seen = std::exchange(period_, {});
  const reading began = std::exchange(period_began_, read());
  const reading spent = period_began_.since(began);
  if (spent.connections >= min_callers) {
    // Their class also closes connections and serves those who are behind, so a rise is believed by steps.
    const double timed_ms = spent.of({priority::handshakes}).elapsed_ms / spent.connections;
    handshake_ms_ = handshake_ms_ > 0 ? std::min(timed_ms, 1.5 * handshake_ms_) : timed_ms;
  }
  // Those who have just joined, or are catching up, take more than a period's video.
  const double most_viewers = std::max(std::exchange(served_, viewers_.watching()), viewers_.watching());
  const double viewers = std::max({most_viewers, seen.video_ms / segment_period_ms, 1.0});
  if (seen.responses == 0) {
    writes_.fade();
    viewers_ms_.add(0, 0);
    return;
  }
  write_ms_ = seen.processor_ms / seen.responses;
  const double viewers_ms = spent.with_peers_ms(spent.of(viewers_work));
  writing_ms_ = spent.of({priority::writes}).processor_ms / viewers;
  const double besides_ms = ((viewers_ms + compositing_ms) / viewers) - writing_ms_;
  besides_writing_ms_ = seen.some_plain ? std::max(besides_writing_ms_, besides_ms) : besides_ms;

  // One interruption of a short burst says nothing, so it must be seen twice.
  const double seen_stretch =
      std::max((seen.elapsed_ms + stretch_prior_ms) / (seen.processor_ms + stretch_prior_ms), 1.0);
  const double stretch = std::min(std::exchange(stretch_, seen_stretch), seen_stretch);
  viewers_ms_.add(viewers >= min_viewers ? (viewers_ms * stretch) + seen.writers_ms : 0, viewers);
}

double processor_budget::viewer_ms() const {
  // Writes show a change within a burst.
  constexpr std::size_t many = 1000;
  return std::max(static_cast<double>(time_to_write_ms(many)) / many, viewers_ms_.each());
}

std::uint32_t processor_budget::limit(double share, double stock_share) const {
  return std::max(viewers_for_loop(viewer_ms(), stock_share * handshake_ms_, share), served_);
}

}  // namespace touchline::edge
