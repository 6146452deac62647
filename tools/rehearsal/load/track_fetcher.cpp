#include "rehearsal/load/track_fetcher.h"

namespace touchline::rehearsal {
namespace {

/// Leaves time within the promise for two machines that are silent.
constexpr millis timeout_ms = 800;

}  // namespace

void track_fetcher::fetch(std::string file, callback done) {
  waiting_.push_back({std::move(file), std::move(done)});
  if (waiting_.size() == 1) {
    // The video of every viewer is read first.
    group_.when_idle([this] { send(session_.origin()); });
  }
}

void track_fetcher::stop() {
  timer_.stop();
  connection_.reset();
  for (const request& each : std::exchange(waiting_, {})) {
    each.done(0, {}, session_.origin());
  }
}

void track_fetcher::send(const std::string& origin) {
  if (waiting_.empty()) {
    return;
  }
  if (!connection_ || connection_->origin() != origin) {
    connection_ = std::make_unique<player::edge_connection>(group_.loop(), origin, group_.http(),
                                                            observer_.round_trip_ms(origin));
  }
  connection_->send({.target = session_.path() + "/" + waiting_.front().file, .timeout_ms = timeout_ms},
                    [this](const http::client_response& response) { on_response(response); });
}

void track_fetcher::on_response(const http::client_response& response) {
  const std::string origin = connection_->origin();
  if (response.status != 200 && response.status / 100 != 4) {
    retry(origin, http::split_url(response.header("Location")).origin);
    return;
  }
  failures_ = 0;
  waiting_.front().done(response.status, response.body, origin);
  waiting_.erase(waiting_.begin());
  timer_.once(0, [this] { send(session_.origin()); });
}

void track_fetcher::retry(const std::string& failed, const std::string& location) {
  std::vector<std::string> routes = session_.urls().fallbacks(group_.loop().now_ms());
  routes.insert(routes.begin(), session_.origin());
  const auto round = static_cast<unsigned>(std::max<std::size_t>(routes.size(), 2));
  const auto at = std::ranges::find(routes, failed);
  const std::string& next = at == routes.end() || at + 1 == routes.end() ? routes.front() : *(at + 1);
  ++failures_;
  timer_.once(failures_ % round == 0 ? group_.backoff_ms(failures_ / round) : 0,
              [this, origin = location.empty() ? next : location] { send(origin); });
}

}  // namespace touchline::rehearsal
