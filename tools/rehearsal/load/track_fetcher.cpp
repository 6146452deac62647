#include "rehearsal/load/track_fetcher.h"

#include <fmt/format.h>

#include "player/timeouts.h"

namespace touchline::rehearsal {
namespace {

/// Leaves time within the promise for two machines that are silent.
constexpr millis silence_ms = 800;
constexpr millis track_timeout_ms = 10'000;

bool is_final(int status) {
  return status == 200 || status / 100 == 4;
}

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
  hedge_.reset();
  cdn_.reset();
  for (const request& each : std::exchange(waiting_, {})) {
    each.done(0, {}, session_.origin());
  }
}

void track_fetcher::open(connection& line, const std::string& origin) {
  if (!line || line->origin() != origin || line->busy()) {
    line = group_.network().connect(origin, group_.http(), observer_.round_trip_ms(origin));
  }
}

void track_fetcher::send(const std::string& origin) {
  if (waiting_.empty()) {
    return;
  }
  open(connection_, origin);
  connection_->send({.target = session_.path() + "/" + waiting_.front().file,
                     .timeout_ms = track_timeout_ms,
                     .host = session_.shared_host()},
                    [this](const http::client_response& response) { on_response(response); });
  timer_.once(silence_ms, [this] { hedge(); });
}

/// A fallback that still hears from the first machine says to stay, which is all that a slow one needs.
void track_fetcher::hedge() {
  const std::string& first = connection_->origin();
  timer_.once(silence_ms, [this] { hedge(); });
  const std::string last = hedge_ ? hedge_->origin() : first;
  const std::string next = affordable(last, after(last) == first ? after(first) : after(last));
  if (next.empty()) {
    return;
  }
  open(hedge_, next);
  const std::string target =
      fmt::format("{}/{}?hedge=1&from={}", session_.path(), waiting_.front().file, player::host_of(first));
  hedge_->send({.target = target, .timeout_ms = track_timeout_ms, .host = session_.shared_host()},
               [this](const http::client_response& response) {
                 if (is_final(response.status) || response.status == 307) {
                   connection_ = std::move(hedge_);
                   on_response(response);
                 }
               });
}

std::string track_fetcher::affordable(const std::string& from, const std::string& next) {
  if (session_.budgeted() != player::budget_for::all) {
    return next;
  }
  if (session_.origin() != from && session_.origin() != connection_->origin()) {
    return session_.origin();
  }
  return session_.budget().spend(player::need::optional) ? next : "";
}

void track_fetcher::retry_within_budget(const std::string& origin) {
  if (const std::string next = affordable(connection_->origin(), origin); !next.empty()) {
    send(next);
  } else {
    timer_.once(silence_ms, [this, origin] {
      connection_->is_open() ? send(connection_->origin()) : retry_within_budget(origin);
    });
  }
}

void track_fetcher::on_response(const http::client_response& response) {
  hedge_.reset();
  if (is_final(response.status)) {
    finish(response);
    return;
  }
  if (const std::string_view to = response.header("Location"); player::is_at_cdn(to)) {
    follow_to_cdn(http::split_url(to));
    return;
  }
  const std::string location = http::split_url(response.header("Location")).origin;
  retry_at(location.empty() ? after(connection_->origin()) : location, location.empty());
}

void track_fetcher::retry_at(std::string origin, bool needs_token) {
  const auto round = static_cast<unsigned>(std::max<std::size_t>(session_.urls().count(), 2));
  ++failures_;
  timer_.once(failures_ % round == 0 ? group_.backoff_ms(failures_ / round) : 0,
              [this, origin = std::move(origin), needs_token] {
                needs_token ? retry_within_budget(origin) : send(origin);
              });
}

void track_fetcher::follow_to_cdn(const http::url_parts& url) {
  timer_.stop();
  open(cdn_, url.origin);
  cdn_->send({.target = url.target, .timeout_ms = player::plain_deadline_ms},
             [this](const http::client_response& response) {
               if (response.status == 200) {
                 finish(response);
                 return;
               }
               observer_.cdn_failed(response.status);
               retry_at(connection_->origin(), false);
             });
}

void track_fetcher::finish(const http::client_response& response) {
  failures_ = 0;
  waiting_.front().done(response.status, response.body, connection_->origin());
  waiting_.erase(waiting_.begin());
  if (waiting_.empty()) {
    timer_.stop();
  } else {
    timer_.once(0, [this] { send(session_.origin()); });
  }
}

std::string track_fetcher::after(const std::string& origin) const {
  std::vector<std::string> routes = session_.urls().fallbacks(group_.loop().now_ms());
  routes.insert(routes.begin(), session_.origin());
  const auto at = std::ranges::find(routes, origin);
  return at == routes.end() || at + 1 == routes.end() ? routes.front() : *(at + 1);
}

}  // namespace touchline::rehearsal
