#include "rpc/dial_budget.h"

namespace touchline::rpc {
namespace {

constexpr auto token_period_ms = static_cast<millis>(1000 / failed_dials_a_second);

}  // namespace

bool dial_budget::try_take() {
  const bool taken = waiting_.empty() && tokens_.available(clock_.now_ms()) > 0;
  if (taken) {
    tokens_.spend(clock_.now_ms());
  }
  return taken;
}

dial_budget::ticket dial_budget::wait(int failures, std::function<void()> dial) {
  if (!timer_.pending()) {
    timer_.once(token_period_ms, [this] { serve(); });
  }
  return waiting_.emplace(ticket{failures, ++serial_}, std::move(dial)).first->first;
}

void dial_budget::give_back() {
  tokens_.add(1, clock_.now_ms());
  if (!waiting_.empty()) {
    timer_.once(0, [this] { serve(); });
  }
}

void dial_budget::serve() {
  while (!waiting_.empty() && tokens_.available(clock_.now_ms()) > 0) {
    tokens_.spend(clock_.now_ms());
    waiting_.extract(waiting_.begin()).mapped()();
  }
  if (!waiting_.empty()) {
    timer_.once(token_period_ms, [this] { serve(); });
  }
}

}  // namespace touchline::rpc
