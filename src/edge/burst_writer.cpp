#include "edge/burst_writer.h"

#include <algorithm>

namespace touchline::edge {
namespace {

constexpr millis slice_ms = 2;
constexpr std::size_t group_size = 32;
// Viewers ask again as soon as they are answered. Those requests can wait for this much of the burst.
constexpr millis defer_reading_ms = 350;

}  // namespace

void burst_writer::burst_began() {
  burst_began_ms_ = clock_.now_ms();
  pace_reading(burst_began_ms_);
}

void burst_writer::pace_reading(millis now_ms) {
  const millis left_ms = std::max<millis>(burst_began_ms_ + defer_reading_ms - now_ms, 0);
  const bool defer = left_ms > 0 && (writing() || assembler_.in_burst());
  server_.defer_reading(defer ? left_ms : 0);
}

void burst_writer::add(assembly::delivery ready) {
  residents_.push_back({std::move(ready)});
  if (!timer_.pending()) {
    timer_.once(0, [this] { write_slice(); });
  }
}

void burst_writer::write_slice() {
  const millis began_ms = clock_.now_ms();
  millis now_ms = began_ms;
  while (writing() && now_ms - began_ms < slice_ms && !server_.saturated()) {
    write_some(residents_.empty() ? displaced_ : residents_);
    now_ms = clock_.now_ms();
  }
  meter_.spent_writing(now_ms - began_ms);
  pace_reading(now_ms);
  if (writing()) {
    timer_.once(server_.saturated() ? 1 : 0, [this] { write_slice(); });
  }
}

void burst_writer::write_some(std::deque<outgoing>& queue) {
  // A viewer's request, seat, lease and connection were last touched 2 s ago and lie far apart in memory.
  // Touching them for a whole group first lets those cache misses overlap.
  absl::InlinedVector<std::pair<held_requests::name, const assembly::delivery*>, group_size> group;
  for (auto from = queue.begin(); from != queue.end() && group.size() < group_size; ++from) {
    for (; from->next < from->ready.waiters.size() && group.size() < group_size; ++from->next) {
      group.emplace_back(from->ready.waiters[from->next], &from->ready);
      held_.prefetch(group.back().first);
    }
  }
  for (const auto& [request, ready] : group) {
    if (const held_request* held = held_.find(request)) {
      __builtin_prefetch(held->viewer);
      __builtin_prefetch(&held->viewer->lease);
      static_cast<void>(held->reply.open());
    }
  }
  for (const auto& [request, ready] : group) {
    if (const held_request* held = held_.find(request)) {
      static_cast<void>(sessions_.last_known(held->viewer->lease));
    }
  }
  for (const auto& [request, ready] : group) {
    const held_request* held = held_.find(request);
    if (held != nullptr && held->viewer->place.displaced && &queue == &residents_) {
      displaced_.push_back({{{request}, ready->choice, ready->bytes, ready->plain}});
    } else if (held != nullptr) {
      write_(request, *ready);
    }
  }
  while (!queue.empty() && queue.front().next == queue.front().ready.waiters.size()) {
    queue.pop_front();
  }
}

}  // namespace touchline::edge
