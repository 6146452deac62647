#include "edge/delivery/standby_handler.h"

#include "edge/delivery/segment_query.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_held = 200'000;
/// Proxies end a request that has been silent for a minute.
constexpr millis max_standby_ms = 55'000;
/// A request whose connection has closed is dropped within this time.
constexpr millis sweep_every_ms = 1000;
constexpr std::string_view alarm_headers = "Cache-Control: no-store\r\nTouchline-Silent: 1\r\n";

void answer(const http::response_handle& reply, bool silent) {
  reply.respond({.status = 204, .headers = silent ? alarm_headers : http::no_store, .standby = !silent});
}

}  // namespace

standby_handler::standby_handler(const edge_context& edge, const load_controller& load)
    : edge_(edge), load_(load), held_(edge.clock, util::priority::writes), sweep_timer_(edge.clock) {
  edge_.health.watch([this] { review(); });
  sweep_timer_.every(sweep_every_ms, [this] { held_.notify(); });
}

void standby_handler::get(const http::request& request, http::response_handle reply) {
  const std::optional<millis> wait_ms =
      read_wait(request.parameter("wait").value_or("0"), max_standby_ms, reply);
  if (!wait_ms) {
    return;
  }
  const std::optional<node_id> machine = edge_.urls.machine_at(request.parameter("from").value_or(""));
  if (!machine || held_.size() >= max_held) {
    answer(reply, false);
    return;
  }
  std::shared_ptr<watch>& watching = watches_[*machine];
  if (!watching) {
    watching = std::make_shared<watch>();
    judge(*machine, *watching);
  }
  // Waits end up to 1% early, at round times, so that many share one wake-up.
  const millis early_ms = (edge_.clock.now_ms() + *wait_ms) % (*wait_ms / 100 + 1);
  reply.hold_as_standby();
  standbys_.Increment();
  held_.wait([watching, reply] { return watching->silent || !reply.open(); }, *wait_ms - early_ms,
             [this, watching, reply] {
               standbys_.Decrement();
               alarms_.Increment(watching->silent && reply.open() ? 1 : 0);
               answer(reply, watching->silent);
             });
}

void standby_handler::review() {
  bool alarm = false;
  for (const auto& [machine, watching] : watches_) {
    judge(machine, *watching);
    alarm |= watching->silent;
  }
  absl::erase_if(watches_,
                 [](const auto& each) { return each.second->silent || each.second.use_count() == 1; });
  if (alarm) {
    held_.notify();
  }
}

/// A machine sends keepalives only to its fallbacks, so their absence means nothing unless they came.
void standby_handler::judge(node_id machine, watch& watching) const {
  if (const peer_report* peer = edge_.health.of(machine)) {
    watching.was_heard |= peer->silent_ms <= segment_period_ms;
    watching.silent = watching.was_heard && !edge_.health.panicking() &&
                      peer->silent_ms >= peer->alarm_after_ms + load_.extra_silence_ms();
  }
}

}  // namespace touchline::edge
