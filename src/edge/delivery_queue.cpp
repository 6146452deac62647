#include "edge/delivery_queue.h"

#include <algorithm>

#include "util/prefetch.h"

namespace touchline::edge {
namespace {

constexpr millis slice_ms = 2;
// Viewers ask again as soon as they are answered. Those requests can wait for this much of the burst.
constexpr millis writes_first_for_ms = 350;

}  // namespace

void delivery_queue::burst_began() {
  // A burst of another match must not keep requests unread for longer.
  if (!deferring_ || first_for_ms() == 0) {
    burst_began_ms_ = clock_.now_ms();
  }
  put_writes_first();
}

millis delivery_queue::first_for_ms() const {
  return std::max<millis>(burst_began_ms_ + writes_first_for_ms - clock_.now_ms(), 0);
}

void delivery_queue::put_writes_first() {
  const millis defer_ms = busy() ? first_for_ms() : 0;
  deferring_ = defer_ms > 0;
  server_.defer_reading(defer_ms);
  // Only while nothing is read, or a client could keep up a supply of writes and so stop the compositing.
  assembler_.give_way(deferring_ && !residents_.empty() && !server_.saturated());
}

void delivery_queue::add(render::delivery ready) {
  const auto shared = std::make_shared<const render::delivery>(std::move(ready));
  for (const held_requests::name request : shared->waiters) {
    residents_.push_back({request, shared});
  }
  if (!timer_.pending()) {
    timer_.once(0, [this] { write_slice(); });
  }
}

void delivery_queue::write_slice() {
  const millis began_ms = clock_.now_ms();
  millis now_ms = began_ms;
  while (writing() && now_ms - began_ms < slice_ms && !server_.saturated()) {
    write_next(residents_.empty() ? displaced_ : residents_);
    now_ms = clock_.now_ms();
  }
  meter_.spent_writing(now_ms - began_ms);
  put_writes_first();
  if (writing()) {
    timer_.once(server_.saturated() ? 1 : 0, [this] { write_slice(); });
  }
}

void delivery_queue::write_next(std::deque<outgoing>& queue) {
  outgoing next = std::move(queue.front());
  queue.pop_front();
  look_ahead(queue);
  const held_request* held = held_.find(next.request);
  if (held != nullptr && held->viewer->place.displaced && &queue == &residents_) {
    displaced_.push_back(std::move(next));
  } else if (held != nullptr) {
    write_(next.request, *next.ready);
  }
}

// A viewer's request, seat, connection and lease were last touched 2 s ago, and each leads to the next. One
// step of that chain is fetched for each of the next three viewers while the kernel sends to this one.
void delivery_queue::look_ahead(const std::deque<outgoing>& queue) {
  if (queue.size() < 3) {
    return;
  }
  held_.prefetch(queue[2].request);
  if (const held_request* held = held_.find(queue[1].request)) {
    util::prefetch(*held->viewer);
    held->reply.prefetch();
  }
}

}  // namespace touchline::edge
