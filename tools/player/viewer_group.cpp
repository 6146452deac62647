#include "player/viewer_group.h"

#include <algorithm>

#include "model/tunables.h"
#include "player/socket_network.h"
#include "util/bytes.h"

namespace touchline::player {

viewer_group::viewer_group(io::loop& owner, std::string match, const http::http_client_options& http)
    : viewer_group(owner, std::make_unique<socket_network>(owner, http), std::move(match), http) {}

viewer_group::viewer_group(util::scheduler& clock, std::unique_ptr<edge_network> network, std::string match,
                           http::http_client_options http)
    : loop_(clock),
      match_(std::move(match)),
      http_(std::move(http)),
      network_(std::move(network)),
      turn_(clock),
      draws_(util::random_u64()) {}

void viewer_group::when_idle(std::function<void()> task) {
  waiting_.push_back({loop_.now_ms(), std::move(task)});
  if (!turn_.pending()) {
    turn_.once(0, [this] { run_some(); });
  }
}

millis viewer_group::longest_wait_ms() const {
  return waiting_.empty() ? 0 : loop_.now_ms() - waiting_.front().since_ms;
}

bool viewer_group::busy() const {
  constexpr millis queueing_ms = 20;
  return longest_wait_ms() > queueing_ms;
}

void viewer_group::run_some() {
  constexpr int tasks_per_turn = 16;
  for (int done = 0; !waiting_.empty() && (done < tasks_per_turn || longest_wait_ms() > on_time_ms); ++done) {
    const std::function<void()> task = std::move(waiting_.front().run);
    waiting_.pop_front();
    task();
  }
  if (!waiting_.empty()) {
    turn_.once(0, [this] { run_some(); });
  }
}

millis viewer_group::backoff_ms(unsigned rounds) {
  const std::uint64_t max_ms = std::uint64_t{125} << std::min(rounds, 5U);  // 250 ms to 4 s
  return static_cast<millis>(max_ms - below(max_ms / 2));
}

millis viewer_group::next_phase_ms(millis period_ms) {
  constexpr std::uint32_t golden_section = 0x9e3779b9;
  phase_ += golden_section;
  return (period_ms * phase_) >> 32;
}

std::uint64_t viewer_group::below(std::uint64_t bound) {
  return util::stable_hash(draws_++, 0) % bound;
}

}  // namespace touchline::player
