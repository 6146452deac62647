#include "edge/delivery/delivery_queue.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace touchline::edge {
namespace {

constexpr millis newcomer_rank = segment_period_ms + 1;

millis rank_of(std::optional<millis> download_ms) {
  constexpr millis step_ms = 100;
  return download_ms ? std::min(*download_ms, segment_period_ms) / step_ms * step_ms : newcomer_rank;
}

}  // namespace

delivery_queue::delivery_queue(util::scheduler& clock, viewer_link& link, load_controller& load, writer& to)
    : clock_(clock),
      link_(link),
      load_(load),
      writer_(to),
      urgent_timer_(clock, util::priority::writes),
      behind_timer_(clock, util::priority::handshakes) {
  resident_.emplace();
}

void delivery_queue::burst_began() {
  // A burst of another match must not keep requests unread for longer.
  if (defer_left_ms() == 0) {
    deferring_since_ms_ = clock_.now_ms();
  }
  defer_reading();
}

millis delivery_queue::defer_left_ms() const {
  return deferring_since_ms_ ? std::max<millis>(*deferring_since_ms_ + answer_within_ms - clock_.now_ms(), 0)
                             : 0;
}

/// A long poll that has just been answered can wait for a slow loop. The few other requests cannot, so they
/// are still read.
void delivery_queue::defer_reading() {
  if (!has_urgent() && !writer_.in_burst()) {
    deferring_since_ms_.reset();
  }
  link_.defer_reading(waiting_for_link_ ? 0 : defer_left_ms(),
                      load_.writes_for_long() ? http::deferred::patient : http::deferred::all);
}

void delivery_queue::add(combination requested, render::delivery ready) {
  const auto shared = std::make_shared<const render::delivery>(std::move(ready));
  const congestion::download_times& lines = link_.window().lines();
  // With no stated rate, a slow download may only have met this edge's own queue in the network.
  const auto is_stated = [](const link_rates& rates) { return rates.own_mbit_s + rates.site_mbit_s > 0; };
  const bool by_line =
      lines.has_slow_lines(clock_.now_ms()) && load_.burst_ms() > on_time_ms && is_stated(link_.rates());
  const millis due_ms = writer_.due_ms(shared->waiters);
  for (const util::wait_id request : shared->waiters) {
    const millis rank = by_line ? rank_of(writer_.download_ms(request, lines)) : 0;
    // Those with no seat are only passed on, to another machine, the CDN or the lane `behind`, so they wait
    // for nobody.
    const std::optional<millis> seat = writer_.seat_of(request);
    resident_[seat ? urgent_order{due_ms, -rank, *seat}
                   : urgent_order{std::numeric_limits<millis>::min(), -newcomer_rank}]
        .push_back({request, requested, shared});
  }
  wake();
}

void delivery_queue::put_off(item later) {
  constexpr millis retry_ms = 50;
  put_off_.push_back(std::move(later));
  if (!put_off_timer_.pending()) {
    put_off_timer_.once(retry_ms, [this] {
      for (item& each : std::exchange(put_off_, {})) {
        if (writer_.lane_of(each.request)) {
          add_behind(std::move(each));
        }
      }
      wake();
    });
  }
}

void delivery_queue::reconsider() {
  if (!behind_.empty()) {
    behind_is_stale_ = true;
    wake();
  }
}

void delivery_queue::add_expired(util::wait_id request) {
  queue(lane::expired).push_back({request});
  wake();
}

std::deque<delivery_queue::item>& delivery_queue::queue(lane which) {
  if (which == lane::expired) {
    return expired_;
  }
  while (resident_.size() > 1 && resident_.begin()->second.empty()) {
    resident_.erase(resident_.begin());
  }
  return resident_.begin()->second;
}

std::size_t delivery_queue::ready() const {
  std::size_t count = 0;
  for (const auto& [order, waiting] : resident_) {
    count += waiting.size();
  }
  return count;
}

/// A download should have its turn in its middle. Otherwise slow lines leave the link idle at first, and
/// their last bytes then pile up with those of the quicker lines that follow.
millis delivery_queue::head_start_ms() const {
  const std::size_t half = ready() / 2;
  std::size_t passed = 0;
  millis next = 0;
  for (const auto& [order, waiting] : resident_) {
    const millis rank = -order.minus_rank;
    next = passed == 0 ? rank : next;
    passed += waiting.size();
    if (passed > half) {
      return next < newcomer_rank ? std::max<millis>(next - rank, 0) / 2 : 0;
    }
  }
  return 0;
}

bool delivery_queue::has_urgent() const {
  return !expired_.empty() || ready() > 0;
}

bool delivery_queue::can_write(lane from) {
  const bool window_open = (from == lane::expired && link_.window().has_room_for_head()) ||
                           link_.window().is_open(from == lane::resident ? head_start_ms() : 0);
  waiting_for_link_ = waiting_for_link_ || !window_open;
  held_back_ = !window_open;
  return !held_back_;
}

void delivery_queue::wake() {
  if (!urgent_timer_.pending()) {
    // The wait for a first turn is the same for one response as for thousands, so it is no part of their
    // cost.
    held_back_ = true;
    urgent_timer_.once(0, [this] { write_urgent(); });
  }
}

void delivery_queue::write_urgent() {
  if (std::exchange(held_back_, false)) {
    counted_until_ms_ = clock_.running_ms();
    counted_processor_ms_ = link_.processor_ms();
  }
  if (std::exchange(behind_is_stale_, false)) {
    sort_behind();
  }
  std::uint32_t written = waiting_for_link_ ? write_slice(lane::expired, lane::expired) : 0;
  written += write_slice(lane::resident, lane::expired);
  const millis from_ms = std::exchange(counted_until_ms_, clock_.running_ms());
  const double from_processor_ms = std::exchange(counted_processor_ms_, link_.processor_ms());
  load_.wrote(written, counted_until_ms_ - from_ms, counted_processor_ms_ - from_processor_ms);
  if (has_urgent()) {
    urgent_timer_.once(held_back_ ? 1 : 0, [this] { write_urgent(); });
  } else {
    waiting_for_link_ = false;
  }
  defer_reading();
  if (!behind_.empty() && !behind_timer_.pending()) {
    behind_timer_.once(0, [this] { write_behind(); });
  }
}

void delivery_queue::add_behind(item late) {
  // Those at the back are answered with 204 and ask again, however long their turn takes to come.
  if (behind_.size() > 2 * behind_when_swept_) {
    std::erase_if(behind_, [this](const auto& each) { return !writer_.lane_of(each.second.request); });
    behind_when_swept_ = behind_.size() + 1;
  }
  const spare_order order = writer_.order_behind(late.request);
  behind_.emplace_hint(behind_.lower_bound(order), order, std::move(late));
}

void delivery_queue::sort_behind() {
  for (auto waiting = std::exchange(behind_, {}); !waiting.empty();) {
    auto next = waiting.extract(waiting.begin());
    const util::wait_id request = next.mapped().request;
    if (const std::optional<lane> proper = writer_.lane_of(request); proper == lane::behind) {
      next.key() = writer_.order_behind(request);
      behind_.insert(behind_.end(), std::move(next));
    } else if (proper) {
      resident_[{writer_.due_ms({&request, 1})}].push_back(std::move(next.mapped()));
    }
  }
}

void delivery_queue::write_behind() {
  // The loop's classes share out the processor. Of the link, nothing is spare while others wait for it.
  if (waiting_for_link_ && urgent_timer_.pending()) {
    return;
  }
  const bool urgent_held_back = std::exchange(held_back_, false);
  for (const millis until_ms = slice_ends_ms();
       !behind_.empty() && clock_.now_ms() < until_ms && can_write(lane::behind);) {
    if (const item next = std::move(behind_.extract(behind_.begin()).mapped());
        writer_.lane_of(next.request)) {
      writer_.write(next);
    }
  }
  if (const bool held_back = std::exchange(held_back_, urgent_held_back); !behind_.empty()) {
    behind_timer_.once(held_back ? 1 : 0, [this] { write_behind(); });
  }
}

millis delivery_queue::slice_ends_ms() const {
  return clock_.now_ms() + (util::priority_arbiter::slice_us / 1000);
}

std::uint32_t delivery_queue::write_slice(lane first, lane last) {
  const millis until_ms = slice_ends_ms();
  std::uint32_t written = 0;
  for (lane from = first; from <= last; from = static_cast<lane>(static_cast<int>(from) + 1)) {
    for (std::size_t preloaded = 0; !queue(from).empty(); --preloaded) {
      if (clock_.now_ms() >= until_ms || !can_write(from)) {
        return written;
      }
      if (preloaded == 0) {
        preloaded = preload(from);
      }
      item next = std::move(queue(from).front());
      queue(from).pop_front();
      // A request is sorted into its lane only now, when its memory is about to be touched anyway.
      const std::optional<lane> proper = writer_.lane_of(next.request);
      if (proper == lane::behind && from == lane::resident) {
        if (writer_.divert(next)) {
          ++written;
        } else {
          add_behind(std::move(next));
        }
      } else if (proper) {
        written += writer_.write(next) ? 1 : 0;
      }
    }
  }
  return written;
}

std::size_t delivery_queue::preload(lane from) {
  std::array<util::wait_id, preload_count> requests{};
  const std::size_t count = std::min(requests.size(), queue(from).size());
  std::ranges::transform(queue(from) | std::views::take(count), requests.begin(), &item::request);
  writer_.preload(std::span(requests).first(count));
  return count;
}

}  // namespace touchline::edge
