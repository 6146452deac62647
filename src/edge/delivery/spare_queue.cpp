#include "edge/delivery/spare_queue.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_waiting = 65'536;

}  // namespace

void spare_queue::add(std::size_t bytes, sender send, millis patience_ms) {
  if (waiting_.size() >= max_waiting) {
    send(false);
    return;
  }
  waiting_.push_back({bytes, std::move(send), clock_.now_ms() + patience_ms});
  if (!timer_.pending()) {
    timer_.once(0, [this] { send_some(); });
  }
}

void spare_queue::send_some() {
  const millis until_ms = clock_.now_ms() + (util::priority_arbiter::slice_us / 1000);
  while (!waiting_.empty()) {
    const bool in_time = clock_.now_ms() < waiting_.front().until_ms;
    if (clock_.now_ms() >= until_ms || (in_time && !window_.take_spare(waiting_.front().bytes))) {
      timer_.once(1, [this] { send_some(); });
      return;
    }
    const waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    next.send(in_time);
  }
}

}  // namespace touchline::edge
