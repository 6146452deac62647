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

bool body_scheduler::admit(connection& to, std::uint64_t serial, std::size_t bytes, bool prompt) {
  total_.bytes += bytes;
  if (!timer_.pending()) {
    polled_ms_ = clock_.now_ms();
    timer_.once(poll_period_ms, [this] { run(); });
  }
  if (waiting_bytes() == 0) {
    if (in_flight_bytes_ >= window_.bytes()) {
      poll();
    }
    if (has_room()) {
      sent({&to, serial, bytes});
      return true;
    }
    counted_until_ms_ = clock_.running_ms();
    ran_ms_ = single_bytes_began_ms_ = clock_.now_ms();
  }
  waited_.Increment();
  lanes_.at(prompt ? 0 : 1).push({&to, serial, bytes});
  return false;
}

void body_scheduler::lane::push(const body& last) {
  waiting.push_back(last);
  bytes += last.bytes;
  most_bytes = std::max(most_bytes, bytes);
}

body_scheduler::body body_scheduler::lane::pop() {
  const body first = waiting.front();
  waiting.pop_front();
  bytes -= first.bytes;
  most_bytes = waiting.empty() ? 0 : most_bytes;
  overdue_bytes = waiting.empty() ? 0 : std::max(overdue_bytes - static_cast<double>(first.bytes), 0.0);
  next_single_byte -= next_single_byte > 0 ? 1 : 0;
  return first;
}

bool body_scheduler::lane::overdue() const {
  return !waiting.empty() && overdue_bytes >= static_cast<double>(waiting.front().bytes);
}

/// Null if no body is to go now.
body_scheduler::lane* body_scheduler::next_lane() {
  if (auto* const late = std::ranges::find_if(lanes_, &lane::overdue); late != lanes_.end()) {
    return late;
  }
  return waiting_bytes() > 0 && has_room() ? &lanes_.at(lanes_[0].waiting.empty() ? 1 : 0) : nullptr;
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
  if (!in_flight_.empty() || waiting_bytes() > 0) {
    timer_.once(finished ? poll_period_ms : 0, [this] { run(); });
  }
}

bool body_scheduler::send_bodies(millis until_ms) {
  const millis elapsed_ms = clock_.now_ms() - ran_ms_;
  ran_ms_ += elapsed_ms;
  total_.waiting_ms += waiting_bytes() == 0 ? 0 : clock_.running_ms() - counted_until_ms_;
  counted_until_ms_ = clock_.running_ms();
  for (lane& each : lanes_) {
    // No body has had more than `most_bytes` ahead of it in its lane.
    each.overdue_bytes +=
        static_cast<double>(each.most_bytes) * static_cast<double>(elapsed_ms) / max_wait_ms;
  }
  while (lane* from = next_lane()) {
    const body next = from->pop();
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
  for (lane& each : lanes_) {
    while (each.next_single_byte < each.waiting.size()) {
      each.waiting[each.next_single_byte++].to->send_one_byte();
      if (clock_.now_ms() >= until_ms) {
        return false;
      }
    }
  }
  lanes_[0].next_single_byte = lanes_[1].next_single_byte = 0;
  single_bytes_began_ms_ = clock_.now_ms();
  return true;
}

}  // namespace touchline::http
