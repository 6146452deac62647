#include "player/socket_network.h"

#include <algorithm>
#include <memory>

#include "player/stored_response.h"

namespace touchline::player {
namespace {

class socket_connection final : public edge_connection {
 public:
  socket_connection(io::loop& owner, std::string origin, const http::http_client_options& options,
                    millis round_trip_ms);

  void send(const http::client_request& request, http::http_connection::callback done) override;
  void ignore_answer() override { done_ = nullptr; }
  void pause_reading(bool paused) override { connection_.pause_reading(paused); }

  [[nodiscard]] const std::string& origin() const override { return origin_; }
  [[nodiscard]] bool is_open() const override { return connection_.is_open(); }
  [[nodiscard]] bool busy() const override { return connection_.busy() || delay_.pending(); }
  [[nodiscard]] millis sent_wall_ms() const override { return sent_wall_ms_; }
  [[nodiscard]] millis first_input_ms() const override;
  [[nodiscard]] millis last_input_ms() const override;

 private:
  void deliver_later(const http::client_response& response);
  void deliver(const http::client_response& response);

  io::loop& loop_;
  std::string origin_;
  http::http_connection connection_;
  util::timer delay_;
  http::http_connection::callback done_;
  millis round_trip_ms_;
  millis sent_wall_ms_ = 0;
  bool outbound_ = false;  // the request has not reached the socket yet
};

socket_connection::socket_connection(io::loop& owner, std::string origin,
                                     const http::http_client_options& options, millis round_trip_ms)
    : loop_(owner),
      origin_(std::move(origin)),
      connection_(owner, origin_, options),
      delay_(owner),
      round_trip_ms_(round_trip_ms) {}

void socket_connection::send(const http::client_request& request, http::http_connection::callback done) {
  sent_wall_ms_ = loop_.wall_ms();
  const bool pipelined = !std::exchange(done_, std::move(done));
  if (round_trip_ms_ == 0) {
    http::client_request sent = request;
    sent.pipelined = pipelined;
    connection_.send(sent, [this](const http::client_response& response) { deliver(response); });
    return;
  }
  const millis handshakes = origin_.starts_with("https:") ? 2 : 1;
  const millis handshakes_ms = is_open() ? 0 : handshakes * round_trip_ms_;
  // The caller's timeout covers the delays too.
  const millis left_ms = std::max<millis>(request.timeout_ms - handshakes_ms - round_trip_ms_, 1);
  outbound_ = true;
  delay_.once(handshakes_ms + round_trip_ms_ - round_trip_ms_ / 2,
              [this, verb = std::string(request.verb), target = std::string(request.target),
               headers = std::string(request.headers), body = std::string(request.body),
               host = std::string(request.host), left_ms, pipelined] {
                outbound_ = false;
                connection_.send({.verb = verb,
                                  .target = target,
                                  .headers = headers,
                                  .body = body,
                                  .timeout_ms = left_ms,
                                  .host = host,
                                  .pipelined = pipelined},
                                 [this](const http::client_response& response) { deliver_later(response); });
              });
}

void socket_connection::deliver_later(const http::client_response& response) {
  if (outbound_) {  // it answers the request before
    return;
  }
  delay_.once(round_trip_ms_ / 2, [this, stored = std::make_shared<stored_response>(response)] {
    stored->pass_to([this](const http::client_response& copy) { deliver(copy); });
  });
}

void socket_connection::deliver(const http::client_response& response) {
  if (const auto done = std::exchange(done_, nullptr)) {
    done(response);
  }
}

millis socket_connection::first_input_ms() const {
  const millis at_ms = connection_.first_input_ms() + round_trip_ms_ / 2;
  return outbound_ || connection_.first_input_ms() == 0 || at_ms > loop_.now_ms() ? 0 : at_ms;
}

millis socket_connection::last_input_ms() const {
  return first_input_ms() == 0 ? 0
                               : std::min(connection_.last_input_ms() + round_trip_ms_ / 2, loop_.now_ms());
}

}  // namespace

std::unique_ptr<edge_connection> socket_network::connect(std::string origin,
                                                         const http::http_client_options& options,
                                                         millis round_trip_ms) {
  return std::make_unique<socket_connection>(loop_, std::move(origin), options, round_trip_ms);
}

}  // namespace touchline::player
