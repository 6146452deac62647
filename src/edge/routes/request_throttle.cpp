#include "edge/routes/request_throttle.h"

#include <algorithm>

#include "io/processor_time.h"

namespace touchline::edge {
namespace {

/// The playlists of video, sound and subtitles, each twice for a segment of the usual length.
constexpr double reloads_a_second = 3 * 2 * 1000.0 / segment_period_ms;
constexpr double reloads_at_once = 4;

/// Parts and short segments each change the playlists.
double changes_a_period(const model::seal& newest) {
  const millis duration_ms = newest.duration_ms() > 0 ? newest.duration_ms() : segment_period_ms;
  return std::max(std::max(newest.parts_size(), 1) * static_cast<double>(segment_period_ms) /
                      static_cast<double>(duration_ms),
                  1.0);
}

}  // namespace

request_throttle::request_throttle(const edge_context& edge, segment_handler& segments)
    : edge_(edge), segments_(segments), turn_(edge.clock, util::priority::upkeep), sweep_(edge.clock) {
  sweep_.every(segment_period_ms, [this] {
    absl::erase_if(reloads_, [now_ms = edge_.clock.now_ms()](const auto& each) {
      return each.second.used_at(now_ms) == 0;
    });
  });
}

double request_throttle::allowance::used_at(millis asked_ms) const {
  const auto rested_ms = static_cast<double>(std::max<millis>(asked_ms - answered_ms, 0));
  return std::max(used - (reloads_a_second * rested_ms / 1000), 0.0);
}

void request_throttle::reload(const session_request& request, handler answer) {
  const millis now_ms = edge_.clock.now_ms();
  allowance& its = reloads_[request.session.session];
  const double used = its.used_at(request.reply.open() ? request.reply.arrived_ms() : now_ms);
  if (used + 1 > reloads_at_once) {
    defer(request, [this, answer = std::move(answer)](const session_request& later) {
      reloads_[later.session.session] = {reloads_at_once, edge_.clock.now_ms()};
      answer(later);
    });
    return;
  }
  its = {used + (1 / changes_a_period(request.match.newest_seal())), now_ms};
  answer(request);
}

void request_throttle::segment(const session_request& request, std::uint64_t number) {
  const viewer_slot* viewer =
      number < request.match.next() ? edge_.viewers.find(request.session.session) : nullptr;
  if (viewer != nullptr && viewer->fetches.exceeded(edge_.clock.now_ms())) {
    defer(request, [this, number](const session_request& again) { segments_.get(again, number); });
  } else {
    segments_.get(request, number);
  }
}

void request_throttle::defer(const session_request& request, handler answer) {
  io::charged_class() = util::priority::upkeep;  // it is read only as often as spare time answers it
  waiting_.emplace_back(request, std::move(answer));
  if (!turn_.pending()) {
    turn_.once(0, [this] { answer_some(); });
  }
}

void request_throttle::answer_some() {
  const millis until_ms = edge_.clock.now_ms() + (util::priority_arbiter::slice_us / 1000);
  for (; !waiting_.empty() && edge_.clock.now_ms() < until_ms; waiting_.pop_front()) {
    if (const session_request next = waiting_.front().request.get(); next.reply.open()) {
      waiting_.front().answer(next);
    }
  }
  if (!waiting_.empty()) {
    turn_.once(0, [this] { answer_some(); });
  }
}

}  // namespace touchline::edge
