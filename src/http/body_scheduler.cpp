#include "http/body_scheduler.h"

#include <algorithm>
#include <bit>

namespace touchline::http {
namespace {

constexpr millis poll_period_ms = 2;
constexpr millis first_probe_ms = 100;
/// Under the shortest silence that the project's players allow in a body, which is 300 ms.
constexpr millis single_byte_period_ms = 200;

}  // namespace

bool body_scheduler::admit(connection& to, std::uint64_t serial, std::size_t bytes) {
  total_.bytes += bytes;
  if (!timer_.pending()) {
    polled_ms_ = clock_.now_ms();
    timer_.once(poll_period_ms, [this] { run(); });
  }
  if (waiting_.empty()) {
    if (in_flight_bytes_ >= window_.bytes()) {
      poll();
    }
    if (has_room()) {
      sent({&to, serial, bytes});
      return true;
    }
    most_waiting_bytes_ = 0;
    counted_until_ms_ = clock_.running_ms();
    overdue_bytes_ = 0;
    ran_ms_ = single_bytes_began_ms_ = clock_.now_ms();
  }
  waited_.Increment();
  waiting_.push_back({&to, serial, bytes});
  waiting_bytes_ += bytes;
  most_waiting_bytes_ = std::max(most_waiting_bytes_, waiting_bytes_);
  return false;
}

bool body_scheduler::has_room() const {
  const millis now_ms = clock_.now_ms();
  if (in_flight_bytes_ < window_.bytes()) {
    return paced_until_ms_ <= static_cast<double>(now_ms + poll_period_ms);
  }
  // Every client in flight may be silent, so one more body goes after a pause, which doubles each time.
  const millis newest_ms = in_flight_.back().sent_ms;
  return now_ms - newest_ms >= std::max(first_probe_ms, newest_ms - in_flight_.front().sent_ms);
}

void body_scheduler::sent(body next) {
  next.in_flight = in_flight_bytes_ += next.bytes;
  next.sent_ms = clock_.now_ms();
  in_flight_.push_back(next);
  paced_until_ms_ = std::max(paced_until_ms_, static_cast<double>(next.sent_ms)) +
                    (static_cast<double>(next.bytes) * window_.ms_per_byte());
}

/// Looks for the newest body that is arriving, among the 1st, 2nd, 4th and so on, and the last.
void body_scheduler::poll() {
  const millis now_ms = clock_.now_ms();
  const millis polled_before_ms = std::exchange(polled_ms_, now_ms);
  std::size_t passed = in_flight_.size();
  while (passed > 0 && !in_flight_[passed - 1].to->body_is_arriving(in_flight_[passed - 1].serial,
                                                                    in_flight_[passed - 1].bytes)) {
    passed = std::bit_floor(passed - 1);
  }
  if (passed > 0) {
    // It began to arrive at some time since the last poll. Taking the earliest keeps this process's own
    // stalls out of the delay.
    const body& newest = in_flight_[passed - 1];
    const millis round_trip_ms = newest.to->least_round_trip_ms();
    const millis delay_ms = std::max<millis>(polled_before_ms - newest.sent_ms - round_trip_ms, 0);
    window_.observe({newest.in_flight, round_trip_ms, delay_ms}, now_ms);
  }
  while (!in_flight_.empty() && (passed > 0 || now_ms - in_flight_.front().sent_ms > max_wait_ms)) {
    in_flight_bytes_ -= in_flight_.front().bytes;
    in_flight_.pop_front();
    passed -= passed > 0 ? 1 : 0;
  }
}

void body_scheduler::run() {
  poll();
  const millis until_ms = clock_.now_ms() + (util::priority_arbiter::slice_us / 1000);
  const bool bytes_sent = send_single_bytes(until_ms);
  const bool finished = send_bodies(until_ms) && bytes_sent;
  if (!in_flight_.empty() || !waiting_.empty()) {
    timer_.once(finished ? poll_period_ms : 0, [this] { run(); });
  }
}

bool body_scheduler::send_bodies(millis until_ms) {
  // No body has had more than `most_waiting_bytes_` ahead of it.
  const millis elapsed_ms = clock_.now_ms() - ran_ms_;
  ran_ms_ += elapsed_ms;
  total_.waiting_ms += waiting_.empty() ? 0 : clock_.running_ms() - counted_until_ms_;
  counted_until_ms_ = clock_.running_ms();
  overdue_bytes_ += static_cast<double>(most_waiting_bytes_) * static_cast<double>(elapsed_ms) / max_wait_ms;
  while (!waiting_.empty() && (has_room() || overdue_bytes_ >= static_cast<double>(waiting_.front().bytes))) {
    const body next = waiting_.front();
    waiting_.pop_front();
    waiting_bytes_ -= next.bytes;
    overdue_bytes_ = std::max(overdue_bytes_ - static_cast<double>(next.bytes), 0.0);
    next_single_byte_ -= next_single_byte_ > 0 ? 1 : 0;
    if (next.to->send_body()) {
      total_.bytes_that_waited += next.bytes;
      sent(next);
    }
    if (clock_.now_ms() >= until_ms) {
      return false;
    }
  }
  return true;
}

bool body_scheduler::send_single_bytes(millis until_ms) {
  if (clock_.now_ms() - single_bytes_began_ms_ < single_byte_period_ms) {
    return true;
  }
  while (next_single_byte_ < waiting_.size()) {
    waiting_[next_single_byte_++].to->send_one_byte();
    if (clock_.now_ms() >= until_ms) {
      return false;
    }
  }
  next_single_byte_ = 0;
  single_bytes_began_ms_ = clock_.now_ms();
  return true;
}

}  // namespace touchline::http
