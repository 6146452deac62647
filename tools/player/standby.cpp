#include "player/standby.h"

#include <fmt/format.h>

namespace touchline::player {
namespace {

/// Edges close a connection that has been idle for a minute.
constexpr millis wait_ms = 45'000;
constexpr millis silence_ms = 5000;
constexpr millis fault_spread_ms = 6000;

}  // namespace

/// A lost site's viewers all want new standbys, and so do those whose standbys it held. Its stock players
/// need their handshakes first.
void standby::postpone_after_fault() {
  postpone(segment_period_ms + static_cast<millis>(group_.below(fault_spread_ms)));
}

void standby::refresh_soon() {
  if (!timer_.pending()) {
    timer_.once(segment_period_ms / 4 + static_cast<millis>(group_.below(segment_period_ms / 2)), [this] {
      if (!watched_.empty() && watched_ != routes_.current()) {
        watched_.clear();
        postpone_after_fault();
      }
      refresh();
    });
  }
}

void standby::refresh(std::unique_ptr<edge_connection> spare) {
  const millis now_ms = group_.loop().now_ms();
  const std::vector<std::string> fallbacks = routes_.fallbacks(now_ms);
  if (fallbacks.empty() || alarmed() || now_ms < postponed_until_ms_) {
    return;
  }
  if (fallbacks.front() == origin_ && routes_.current() == watched_ &&
      (watching() || now_ms < ask_again_ms_)) {
    return;
  }
  if (group_.busy() && fallbacks.front() != origin_) {
    refresh_soon();  // a handshake can wait
    return;
  }
  std::unique_ptr<edge_connection> next = take(fallbacks.front());
  if (!next) {
    next = spare && spare->origin() == fallbacks.front() ? std::move(spare) : open_(fallbacks.front());
  }
  if (!next) {
    return;  // each answer from the viewer's own machine brings another try
  }
  origin_ = fallbacks.front();
  watched_ = routes_.current();
  connection_ = std::move(next);
  ask_again_ms_ = now_ms + wait_ms - silence_ms;
  state_ = state::held;
  connection_->send({.target = fmt::format("{}/standby?wait={}&from={}&fallbacks=1", session_path_(), wait_ms,
                                           host_of(watched_)),
                     .timeout_ms = wait_ms + silence_ms},
                    std::bind_front(&standby::answered, this));
}

void standby::answered(const http::client_response& response) {
  state_ = response.header("Touchline-Silent").empty() ? state::idle : state::alarmed;
  if (response.status == 0) {
    routes_.mark_failed(origin_, group_.loop().now_ms());
    postpone_after_fault();
  } else if (state_ == state::idle) {
    if (const std::string_view fallbacks = response.header("Touchline-Fallbacks"); !fallbacks.empty()) {
      routes_.learn(fallbacks);
      ask_again_ms_ = 0;
    }
    routes_.prefer(response.header("Touchline-Standby-At"));
    refresh();
  } else if (alarmed()) {
    ask_again_ms_ = 0;
  }
  if (!watching()) {
    on_end_();
  }
}

void standby::clear_alarm() {
  if (state_ == state::alarmed) {
    state_ = state::idle;
  }
}

bool standby::is_ready_at(const std::string& origin) const {
  return connection_ && connection_->origin() == origin && connection_->is_open() &&
         (!connection_->busy() || state_ == state::held);
}

std::unique_ptr<edge_connection> standby::take(const std::string& origin) {
  if (!is_ready_at(origin)) {
    return nullptr;
  }
  if (state_ == state::held) {
    connection_->ignore_answer();
    state_ = state::idle;
    ask_again_ms_ = 0;
  }
  return std::move(connection_);
}

bool standby::give_back(std::unique_ptr<edge_connection>& connection) {
  if (connection_ || connection->origin() != origin_ || !connection->is_open()) {
    return false;
  }
  connection->ignore_answer();
  connection_ = std::move(connection);
  return true;
}

void standby::close() {
  timer_.stop();
  connection_.reset();
  state_ = state::idle;
}

}  // namespace touchline::player
