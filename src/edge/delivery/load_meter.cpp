#include "edge/delivery/load_meter.h"

#include <numeric>

#include "util/log.h"

namespace touchline::edge {
namespace {

/// A sign of overload lasts into the next burst, whose first writes would otherwise have to show it again.
constexpr millis lasts_ms = segment_period_ms + on_time_ms;

}  // namespace

load_meter::load_meter(util::scheduler& clock, viewer_link& link, const viewer_table& viewers)
    : clock_(clock), connections_(link), link_(link), viewers_(viewers), busy_(clock, segment_period_ms) {}

void load_meter::wrote(std::uint32_t responses, millis elapsed_ms) {
  write_ms_ += elapsed_ms;
  cost_.record(responses, elapsed_ms, viewers_.watching());
  if (writes_too_slow()) {
    note_overload();
  }
}

void load_meter::note_overload() {
  overloaded_until_ms_ = clock_.now_ms() + lasts_ms;
  limit_backlog();
}

/// In a long queue every caller has given up by the time it is accepted, and then nobody new is ever served.
void load_meter::limit_backlog() {
  if (const millis now_ms = clock_.now_ms(); now_ms - backlog_limited_ms_ >= tune::review_every_ms()) {
    backlog_limited_ms_ = now_ms;
    connections_.limit_backlog(cost_.responses_in(tune::accept_backlog_ms()), lasts_ms);
  }
}

bool load_meter::writes_too_slow() const {
  return time_to_write_ms(viewers_.watching()) > tune::overload_write_ms();
}

void load_meter::request_read(millis age_ms) {
  // Requests that waited through a freeze say nothing about the load.
  if (age_ms > tune::overload_lag_ms() &&
      age_ms - clock_.lag_ms(util::priority::peers) > tune::overload_lag_ms()) {
    note_overload();
    lagging_until_ms_ = overloaded_until_ms_;
  }
}

void load_meter::first_request_read(millis unread_ms) {
  if (const millis excess_ms = unread_ms - tune::join_wait_ms(); excess_ms > 0) {
    arrivals_slow_until_ms_ = clock_.now_ms() + std::min(excess_ms, tune::join_wait_ms());
  }
}

void load_meter::plain_sent() {
  sending_plain_until_ms_ = clock_.now_ms() + lasts_ms;
}

void load_meter::segment_sent(millis wait_ms) {
  ++waits_.at(static_cast<std::size_t>(std::min(wait_ms, promised_ms) / bucket_ms));
}

bool load_meter::overloaded() const {
  return writes_too_slow() || clock_.now_ms() < overloaded_until_ms_;
}

bool load_meter::plain_only() const {
  return overloaded() &&
         (time_to_write_ms(viewers_.watching()) > tune::overload_deadline_ms() || saturated() ||
          (was_plain_only_ && busy_.share(segment_period_ms) > tune::max_busy_to_render()));
}

bool load_meter::saturated() const {
  return busy_.share(segment_period_ms) > tune::saturated_above();
}

bool load_meter::busy() const {
  const bool arrivals_wait = clock_.now_ms() < arrivals_slow_until_ms_ ||
                             time_to_write_ms(viewers_.arriving()) > tune::arrivals_ms();
  // Some who join do not begin to watch at once. If the loop has time, it is not they who are waiting.
  constexpr double mostly = 0.75;
  return arrivals_wait && busy_.share(tune::join_wait_ms() / 2) > mostly;
}

bool load_meter::full() const {
  const millis now_ms = clock_.now_ms();
  return now_ms < lagging_until_ms_ ||
         (writes_too_slow() && (plain_only() || now_ms < sending_plain_until_ms_));
}

millis load_meter::slowest_percent_ms() const {
  std::uint32_t forgiven = std::reduce(waits_.begin(), waits_.end()) / 100;
  std::size_t bucket = waits_.size() - 1;
  for (; bucket > 0 && waits_.at(bucket) <= forgiven; --bucket) {
    forgiven -= waits_.at(bucket);
  }
  return static_cast<millis>(bucket) * bucket_ms;
}

placement::pressure load_meter::take_window() {
  placement::pressure window{
      .write_ms = std::exchange(write_ms_, 0), .late_ms = slowest_percent_ms(), .link = link_.take_window()};
  window.link.busy_ms += std::exchange(held_back_ms_, 0);
  waits_ = {};
  if (window.link.bytes == 0) {
    cost_.fade();
  }
  busy_gauge_.Set(busy_.share(segment_period_ms));
  overloaded_gauge_.Set(overloaded() ? 1 : 0);
  if (saturated()) {
    limit_backlog();
  }
  was_plain_only_ = plain_only();
  if (full()) {
    log::warn("overloaded: taking no joins, and sending plain sooner",
              {{"viewers", viewers_.count()},
               {"write_ms", time_to_write_ms(viewers_.watching())},
               {"busy_percent", std::lround(100 * busy_.share(segment_period_ms))}});
  }
  return window;
}

}  // namespace touchline::edge
