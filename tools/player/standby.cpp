#include "player/standby.h"

namespace touchline::player {
namespace {

/// Edges close a connection that has been idle for a minute.
constexpr millis keepalive_ms = 45'000;

}  // namespace

void standby::segment_delivered() {
  if (routes_.current().starts_with("https:") && !timer_.pending()) {
    timer_.once(segment_period_ms / 4 + static_cast<millis>(group_.below(segment_period_ms / 2)),
                [this] { refresh(); });
  }
}

void standby::refresh() {
  const millis now_ms = group_.loop().now_ms();
  const std::vector<std::string> fallbacks = routes_.fallbacks(now_ms);
  if (fallbacks.empty() || (fallbacks.front() == origin_ && now_ms - refreshed_ms_ < keepalive_ms)) {
    return;
  }
  origin_ = fallbacks.front();
  refreshed_ms_ = now_ms;
  connection_ = take(origin_);
  if (!connection_) {
    connection_ = open_(origin_);
  }
  connection_->send({.target = "/v1/standby"}, [this](const http::client_response& response) {
    if (response.status == 0) {
      routes_.mark_failed(origin_, group_.loop().now_ms());
    }
  });
}

std::unique_ptr<edge_connection> standby::take(const std::string& origin) {
  const bool ready =
      connection_ && connection_->origin() == origin && connection_->is_open() && !connection_->busy();
  return ready ? std::move(connection_) : nullptr;
}

void standby::give_back(std::unique_ptr<edge_connection> connection) {
  if (!connection_ && connection->origin() == origin_ && connection->is_open()) {
    connection->ignore_answer();
    connection_ = std::move(connection);
  }
}

void standby::close() {
  timer_.stop();
  connection_.reset();
}

}  // namespace touchline::player
