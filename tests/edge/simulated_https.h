// The real player's connections to a simulated_cluster. Requests are never held up or lost. Answers pass the
// cluster's queue, and so do handshakes, which cost the edge `connection_us` too.
#pragma once

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <list>

#include "edge/simulated_cluster.h"
#include "media/emsg.h"
#include "player/edge_connection.h"

namespace touchline::testing {

class simulated_https final : public player::edge_network {
 public:
  static constexpr millis one_way_ms = 15;
  /// The server's side of one, with a certificate.
  static constexpr std::size_t handshake_bytes = 1500;
  static constexpr std::size_t head_bytes = 100 + packet_header_bytes;

  simulated_https(simulated_cluster& servers, util::scheduler& clock) : servers_(servers), clock_(clock) {
    media::append_emsg(overlay_box_, {}, {{"touchline.overlay", "{}"}, {"touchline.proof", "0"}});
  }

  std::unique_ptr<player::edge_connection> connect(std::string origin,
                                                   const http::http_client_options& /*options*/,
                                                   millis /*round_trip_ms*/) override {
    return std::make_unique<client_end>(*this, std::move(origin));
  }
  void send(std::string_view origin, const http::client_request& request,
            http::http_connection::callback done) override {
    ASSERT_TRUE(has_stock_players) << "a live player that stays has no need of " << origin << request.target;
    const auto line = lone_requests_.insert(lone_requests_.end(), connect(std::string(origin), {}, 0));
    (*line)->send(request, [this, line, done = std::move(done)](const http::client_response& answer) {
      clock_.after(0, [this, line] { lone_requests_.erase(line); });
      done(answer);
    });
  }
  /// Breaks every connection, standbys too.
  void reset_all() {
    for (std::size_t index = server_ends_.size(); index-- > 0;) {
      if (const auto hear = server_ends_[index].on_answer) {
        hear({});
      }
    }
  }

  bool has_stock_players = false;

 private:
  /// A request or an answer that owns its bytes. An answer with no status is a reset.
  struct message {
    int status = 0;
    http::method verb = http::method::get;
    std::string target;
    std::string headers;
    std::string body;
    std::uint64_t number = 0;  // of the request, on its connection

    [[nodiscard]] std::vector<http::http_field> fields() const {
      std::vector<http::http_field> found;
      for (const absl::string_view each : absl::StrSplit(headers, "\r\n", absl::SkipEmpty())) {
        const std::string_view line(each.data(), each.size());
        found.push_back({line.substr(0, line.find(':')), line.substr(line.find(':') + 2)});
      }
      return found;
    }
  };

  /// It is never freed, since the edge's handles and send window point to it. What it has sent goes on being
  /// repeated after its client has closed, until a copy gets through.
  class server_end final : public http::responder {
   public:
    server_end(simulated_https& network, node_id at)
        : network_(network),
          world_(network.servers_.world),
          at_(at),
          loop_(network.servers_.loop_accepting(network.server_ends_.size())) {}

    void dial(message first) {
      after_handshake_ = std::move(first);
      after_exchange(packet_header_bytes, [this] {
        loop().enqueue(
            input::new_connection,
            [this] {
              send_handshake(handshake_bytes, [this] { ask(*std::exchange(after_handshake_, {})); });
            },
            [this] { return !closed_; });
      });
    }
    void ask(const message& request) {
      if (after_handshake_) {
        after_handshake_ = request;
        return;
      }
      world_.at(world_.now_ms() + one_way_ms, [this, request] {
        arrived_ms_ = world_.now_ms();
        loop_ = network_.servers_.loop_for(request.target, loop_);
        loop().enqueue(read_promptly_ ? input::prompt_request : input::request,
                       [this, request] { read(request); });
      });
    }
    void hang_up() {
      on_answer = nullptr;
      world_.at(world_.now_ms() + one_way_ms, [this] { closed_ = true; });
    }

    std::function<void(const message&)> on_answer;  // null once the client has closed

    [[nodiscard]] bool serves(std::uint64_t serial) const override { return serial == serial_ && !closed_; }
    [[nodiscard]] millis now_ms() const override { return loop().host.now_ms(); }
    millis arrived_ms() override { return arrived_ms_; }
    millis completed_ms() override { return arrived_ms_; }
    [[nodiscard]] bool client_gone() const override { return closed_; }
    [[nodiscard]] millis probe_client() override { return now_ms(); }
    void abort() override { ADD_FAILURE(); }
    void respond(const http::response& whole) override {
      ++serial_;
      read_promptly_ = whole.read_next_promptly;
      const bool media = whole.traffic != http::traffic_class::other && !whole.chain.empty();
      // The player reads only the boxes, so the video is counted and not copied.
      message answer{
          .status = whole.status,
          .headers = std::string(whole.headers),
          .body = std::string(whole.body) + (media ? network_.overlay_box_ : shared_text_of(whole)),
          .number = newest_};
      loop().spend_later(whole.on_delivered ? loop().costs.overlay_us : 0);
      loop().send(socket_, head_bytes + whole.headers.size() + whole.body_bytes(), media,
                  on_arrival([this, answer = std::move(answer), delivered = whole.on_delivered] {
                    if (delivered) {
                      loop().host.after(one_way_ms, delivered);
                    }
                    const auto hear = on_answer;  // the client may close
                    hear(answer);
                  }));
    }

   private:
    [[nodiscard]] simulated_loop& loop() const { return network_.servers_.loop_of(at_, loop_); }
    static std::string shared_text_of(const http::response& whole) {
      std::string text = whole.tail ? *whole.tail : "";
      for (const shared_bytes& piece : whole.chain) {
        text += *piece;
      }
      return text;
    }
    simulated_socket::passed on_arrival(std::function<void()> at_client) {
      return [this, at_client = std::move(at_client)](double passed_ms) {
        world_.at(std::lround(passed_ms) + one_way_ms, [this, at_client] {
          if (on_answer) {
            at_client();
          }
        });
      };
    }
    void send_handshake(std::size_t bytes, std::function<void()> at_client) {
      if (!closed_) {
        socket_.send(world_, loop().link(), now_ms(), bytes, on_arrival(std::move(at_client)));
      }
    }
    /// The client's packet, the kernel's answer of that size, and the client's next packet.
    void after_exchange(std::size_t bytes, const std::function<void()>& at_server) {
      world_.at(world_.now_ms() + one_way_ms, [=, this] {
        send_handshake(bytes, [=, this] { world_.at(world_.now_ms() + one_way_ms, at_server); });
      });
    }
    void read(const message& request) {
      if (closed_ || request.number < newest_) {
        return;
      }
      newest_ = request.number;
      const std::string_view target = request.target;
      const std::size_t path_bytes = std::min(target.find('?'), target.size());
      const std::vector<http::http_field> fields = request.fields();
      network_.servers_.route(at_, loop_,
                              {.verb = request.verb,
                               .path = target.substr(0, path_bytes),
                               .query = target.substr(std::min(path_bytes + 1, target.size())),
                               .body = request.body,
                               .fields = fields},
                              {*this, ++serial_});
    }

    simulated_https& network_;
    fake_world& world_;
    node_id at_;
    std::uint32_t loop_;  // that has the connection
    simulated_socket socket_;
    std::uint64_t serial_ = 0;
    std::uint64_t newest_ = 0;
    std::optional<message> after_handshake_;
    millis arrived_ms_ = 0;
    bool read_promptly_ = true;
    bool closed_ = false;
  };

  /// An answer arrives all at once, which is true enough of segments that fit in TCP's first flight.
  class client_end final : public player::edge_connection {
   public:
    client_end(simulated_https& network, std::string origin)
        : network_(network), origin_(std::move(origin)), timeout_(network.clock_) {}
    ~client_end() override { close(); }

    void send(const http::client_request& request, http::http_connection::callback done) override {
      if (done_) {
        close();
      }
      done_ = std::move(done);
      sent_wall_ms_ = network_.clock_.wall_ms();
      input_ms_ = 0;
      timeout_.once(request.timeout_ms, [this] {
        close();
        finish({.error = "timed out"});
      });
      message sent{.verb = request.verb == "POST" ? http::method::post : http::method::get,
                   .target = std::string(request.target),
                   .headers = std::string(request.headers),
                   .body = std::string(request.body),
                   .number = ++asked_};
      if (is_open()) {
        server_->ask(sent);
        return;
      }
      server_ =
          &network_.server_ends_.emplace_back(network_, std::stoul(origin_.substr(origin_.rfind('/') + 1)));
      server_->on_answer = [this](const message& answer) {
        if (answer.status == 0) {
          close();
        } else if (answer.number != asked_) {
          return;
        }
        timeout_.stop();
        input_ms_ = network_.clock_.now_ms();
        const std::vector<http::http_field> fields = answer.fields();
        finish({.status = answer.status, .body = answer.body, .fields = fields});
      };
      server_->dial(std::move(sent));
    }
    void ignore_answer() override { done_ = nullptr; }
    void pause_reading(bool /*paused*/) override { ADD_FAILURE() << "stalls are not simulated"; }

    [[nodiscard]] const std::string& origin() const override { return origin_; }
    [[nodiscard]] bool is_open() const override { return server_ != nullptr; }
    [[nodiscard]] bool busy() const override { return timeout_.pending(); }
    [[nodiscard]] millis sent_wall_ms() const override { return sent_wall_ms_; }
    [[nodiscard]] millis first_input_ms() const override { return input_ms_; }
    [[nodiscard]] millis last_input_ms() const override { return input_ms_; }

   private:
    void close() {
      if (server_ != nullptr) {
        std::exchange(server_, nullptr)->hang_up();
      }
    }
    void finish(const http::client_response& response) {
      if (const auto done = std::exchange(done_, nullptr)) {
        done(response);
      }
    }

    simulated_https& network_;
    std::string origin_;
    util::timer timeout_;
    server_end* server_ = nullptr;
    http::http_connection::callback done_;
    std::uint64_t asked_ = 0;
    millis sent_wall_ms_ = 0;
    millis input_ms_ = 0;
  };

  simulated_cluster& servers_;
  util::scheduler& clock_;
  std::string overlay_box_;
  std::deque<server_end> server_ends_;
  std::list<std::unique_ptr<player::edge_connection>> lone_requests_;
};

}  // namespace touchline::testing
