#include "many_edges/player_network.h"

#include <gtest/gtest.h>

#include <list>

#include "many_edges/http_text.h"

namespace touchline::testing {
namespace {

/// As http_client keeps its connections.
constexpr millis max_pooled_ms = 4000;

struct player_place {
  edge_network& servers;
  site_id nearest;
  std::uint64_t& dials;
};

/// As http::http_connection behaves.
class player_connection final : public player::edge_connection {
 public:
  player_connection(const player_place& from, std::string origin)
      : from_(from), clock_(from.servers.viewers_clock()), origin_(std::move(origin)), timeout_(clock_) {}
  ~player_connection() override { close(); }

  void send(const http::client_request& request, http::http_connection::callback done) override {
    if (std::exchange(done_, std::move(done))) {
      close();
    }
    sent_wall_ms_ = clock_.wall_ms();
    input_ms_ = 0;
    timeout_.once(request.timeout_ms, [this] { fail("timed out"); });
    if (!socket_) {
      dial();
    }
    ++awaited_;
    unsent_.push_back(
        http_text::write(fmt::format("{} {}", request.verb, request.target), request.headers, request.body));
    write_unsent();
  }
  void ignore_answer() override { done_ = nullptr; }
  void pause_reading(bool /*paused*/) override { ADD_FAILURE() << "stalls are not simulated"; }

  [[nodiscard]] const std::string& origin() const override { return origin_; }
  [[nodiscard]] bool is_open() const override { return socket_ != nullptr; }
  [[nodiscard]] bool busy() const override { return timeout_.pending(); }
  [[nodiscard]] millis sent_wall_ms() const override { return sent_wall_ms_; }
  [[nodiscard]] millis first_input_ms() const override { return input_ms_; }
  [[nodiscard]] millis last_input_ms() const override { return input_ms_; }

 private:
  void dial() {
    ++from_.dials;
    socket_ = from_.servers.dial(from_.nearest, origin_);
    socket_->on_ready = [this] { read(); };
    awaits_hello_ = from_.servers.shape().https;
    if (awaits_hello_) {
      socket_->write("", client_hello_bytes);
    }
  }
  void write_unsent() {
    if (!awaits_hello_) {
      for (std::string& text : unsent_) {
        const std::size_t bytes = text.size();
        socket_->write(std::move(text), bytes);
      }
      unsent_.clear();
    }
  }
  void read() {
    while (const std::optional<std::string> text = socket_->read()) {
      if (std::exchange(awaits_hello_, false)) {
        write_unsent();
      } else if (--awaited_ == 0) {
        input_ms_ = clock_.now_ms();
        const http_text answer(*text);
        finish({.status = std::stoi(std::string(answer.first_line)),
                .body = answer.body,
                .fields = answer.fields});
        return;  // which may have destroyed this
      }
    }
    if (const char* cause = socket_->end_cause()) {
      fail(cause);
    }
  }
  void close() {
    if (socket_) {
      std::exchange(socket_, nullptr)->close();
    }
    awaited_ = 0;
    unsent_.clear();
  }
  void fail(std::string_view cause) {
    close();
    finish({.error = cause});
  }
  void finish(const http::client_response& response) {
    timeout_.stop();
    if (const auto done = std::exchange(done_, nullptr)) {
      done(response);
    }
  }

  const player_place& from_;
  util::scheduler& clock_;
  std::string origin_;
  util::timer timeout_;
  std::shared_ptr<tcp_socket> socket_;
  std::vector<std::string> unsent_;
  http::http_connection::callback done_;
  int awaited_ = 0;  // answers, of which only the last is wanted
  bool awaits_hello_ = false;
  millis sent_wall_ms_ = 0;
  millis input_ms_ = 0;
};

/// A site's viewers share a pool for their lone requests, as those of one of a rehearsal's workers do.
class player_network final : public player::edge_network {
 public:
  explicit player_network(player_place from) : from_(from), sweeps_(from.servers.viewers_clock()) {
    sweeps_.every(max_pooled_ms / 4, [this] {
      for (auto& [origin, pool] : idle_) {
        std::erase_if(pool, [this](const pooled& each) { return now_ms() - each.since_ms > max_pooled_ms; });
      }
    });
  }

  std::unique_ptr<player::edge_connection> connect(std::string origin,
                                                   const http::http_client_options& /*options*/,
                                                   millis /*round_trip_ms*/) override {
    return std::make_unique<player_connection>(from_, std::move(origin));
  }
  void send(std::string_view origin, const http::client_request& request,
            http::http_connection::callback done) override {
    std::list<pooled>& pool = idle_[std::string(origin)];
    if (pool.empty()) {
      pool.push_back({connect(std::string(origin), {}, 0)});
    }
    busy_.splice(busy_.begin(), pool, pool.begin());
    busy_.front().line->send(request, [this, &pool, taken = busy_.begin(),
                                       done = std::move(done)](const http::client_response& answer) {
      taken->since_ms = now_ms();
      pool.splice(pool.begin(), busy_, taken);
      done(answer);
    });
  }

 private:
  struct pooled {
    std::unique_ptr<player::edge_connection> line;
    millis since_ms = 0;
  };

  [[nodiscard]] millis now_ms() const { return from_.servers.world().now_ms(); }

  player_place from_;
  std::map<std::string, std::list<pooled>> idle_;  // the last used comes first
  std::list<pooled> busy_;
  util::timer sweeps_;
};

}  // namespace

std::unique_ptr<player::edge_network> make_player_network(edge_network& servers, site_id nearest,
                                                          std::uint64_t& dials) {
  return std::make_unique<player_network>(player_place{servers, nearest, dials});
}

}  // namespace touchline::testing
