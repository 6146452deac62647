#include "end_to_end/broadcast.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "model/types.h"

namespace touchline::testing {
namespace {

constexpr millis silence_ms = 500;
constexpr millis pause_ms = 50;
constexpr const char* catalogue =
    R"({"languages":["en","es","de"],"stats":["none","score"],"sponsors":["aurora","kestrel"],"cost":1})";

}  // namespace

broadcast::broadcast(whole_cluster& servers) : servers_(servers) {
  persist({"PUT", "", catalogue}, 0, [this] {
    send_segment(clock_.wall_ms() - segment_period_ms);
    send_event();
  });
}

void broadcast::persist(const request& sent, node_id origin, const std::function<void()>& confirmed) {
  servers_.web.send(simulated_web::url_of(origin),
                    {.verb = sent.verb,
                     .target = fmt::format("/v1/matches/{}{}", match, sent.path),
                     .headers = sent.headers + std::string(whole_cluster::authorization),
                     .body = sent.body,
                     .timeout_ms = silence_ms + (4 * servers_.shape.origin_rtt_ms)},
                    [=, this](const http::client_response& answer) {
                      ASSERT_NE(answer.status / 100, 4) << sent.path << ": " << answer.body;
                      if (answer.status / 100 == 2) {
                        last_origin_ = origin;
                        confirmed();
                        return;
                      }
                      const node_id next = (origin + 1) % servers_.shape.origins;
                      clock_.after(pause_ms, [=, this] { persist(sent, next, confirmed); });
                    });
}

void broadcast::send_segment(millis time_ms) {
  if (finishing_) {
    persist({"POST", "/end"}, last_origin_, [] {});
    return;
  }
  const std::size_t number = segments_.size();
  segments_.push_back({time_ms, fmt::format("video {:.<2000}", servers_.world.random()), events_confirmed_});
  persist({"PUT", fmt::format("/segments/{}", number), segments_.back().bytes,
           fmt::format("Touchline-Time: {}\r\n", time_ms)},
          last_origin_, [this, next_ms = time_ms + segment_period_ms] {
            segments_.back().confirmed_ms = clock_.wall_ms();
            clock_.after(next_ms + segment_period_ms - clock_.wall_ms(),
                         [=, this] { send_segment(next_ms); });
          });
}

void broadcast::send_event() {
  if (finishing_) {
    return;
  }
  fake_world& world = servers_.world;
  const event next{clock_.wall_ms() - world.between(1000, 2500), world.chance(0.2)};
  events_.push_back(next);
  const std::string line = fmt::format(R"({{"seq":{},"time":{},"type":"{}","team":"home"}})", events_.size(),
                                       next.time_ms, next.is_goal ? "goal" : "note");
  persist({"POST", "/events", line}, static_cast<node_id>(world.between(0, servers_.shape.origins - 1)),
          [this] {
            events_confirmed_ = events_.size();
            clock_.after(servers_.world.between(0, 500), [this] { send_event(); });
          });
}

}  // namespace touchline::testing
