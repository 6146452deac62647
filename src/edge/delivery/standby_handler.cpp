#include "edge/delivery/standby_handler.h"

#include <fmt/ranges.h>

#include "edge/delivery/segment_query.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_held = 200'000;
/// Proxies end a request that has been silent for a minute.
constexpr millis max_standby_ms = 55'000;
/// A request whose connection has closed is dropped within this time.
constexpr millis sweep_every_ms = 1000;
constexpr std::string_view alarm_header = "Touchline-Silent: 1\r\n";

void answer(const http::response_handle& reply, std::string_view headers = {}) {
  reply.respond({.status = 204,
                 .headers = fmt::format("{}{}", http::no_store, headers),
                 .standby = headers != alarm_header});
}

std::vector<node_id> replicas_in_service(const cluster::map_view& view, const session_id& session) {
  std::vector<node_id> found;
  std::ranges::copy_if(placement::shard_of(view, session)->replicas(), std::back_inserter(found),
                       [&view](node_id each) { return view.node(each).state() == cluster::active; });
  std::ranges::sort(found);
  return found;
}

}  // namespace

standby_handler::standby_handler(const edge_context& edge, const load_controller& load)
    : edge_(edge),
      load_(load),
      watchers_(edge.view),
      held_(edge.clock, util::priority::writes),
      sweep_timer_(edge.clock) {
  edge_.health.watch([this] { review(); });
  sweep_timer_.every(sweep_every_ms, [this] { held_.notify(); });
}

void standby_handler::get(const http::request& request, const session_id& session,
                          http::response_handle reply) {
  const std::optional<millis> wait_ms =
      read_wait(request.parameter("wait").value_or("0"), max_standby_ms, reply);
  if (!wait_ms) {
    return;
  }
  const std::optional<node_id> machine = edge_.urls.machine_at(request.parameter("from").value_or(""));
  if (!machine || held_.size() >= max_held) {
    answer(reply);
    return;
  }
  const bool learns = request.parameter("fallbacks") == "1";
  if (const auto better = learns ? watchers_.better_for(session, *machine) : std::nullopt) {
    answer(reply, fmt::format("Touchline-Standby-At: {}\r\n", describe(*better)));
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
  held_.wait(
      [watching, reply, has_news = learns ? gains_a_replica(session) : nullptr] {
        return watching->silent || !reply.open() || (has_news && has_news());
      },
      *wait_ms - early_ms,
      [this, watching, reply, learns, session] {
        standbys_.Decrement();
        if (watching->silent) {
          alarms_.Increment(reply.open() ? 1 : 0);
          answer(reply, alarm_header);
        } else {
          answer(reply, learns ? fallbacks_header(session) : "");
        }
      });
}

std::function<bool()> standby_handler::gains_a_replica(const session_id& session) const {
  return [&view = edge_.view, session, epoch = edge_.view.map().epoch(),
          known = replicas_in_service(edge_.view, session)]() mutable {
    if (view.map().epoch() == epoch) {
      return false;
    }
    epoch = view.map().epoch();
    const std::vector<node_id> before = std::exchange(known, replicas_in_service(view, session));
    return !std::ranges::includes(before, known);
  };
}

std::string standby_handler::fallbacks_header(const session_id& session) const {
  std::vector<std::string> entries;
  std::ranges::transform(replicas_in_service(edge_.view, session), std::back_inserter(entries),
                         std::bind_front(&standby_handler::describe, this));
  return fmt::format("Touchline-Fallbacks: {}\r\n", fmt::join(entries, ", "));
}

std::string standby_handler::describe(node_id machine) const {
  return fmt::format("{} {}", edge_.view.node(machine).public_url(), edge_.urls.sites_of({machine}).front());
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
