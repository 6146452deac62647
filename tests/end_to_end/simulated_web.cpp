#include "end_to_end/simulated_web.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "edge/viewer_loop.h"

namespace touchline::testing {
namespace {

constexpr millis one_way_ms = 15;
constexpr millis retransmission_ms = 200;

http::method method_of(std::string_view verb) {
  using enum http::method;
  return std::map<std::string_view, http::method>{{"GET", get}, {"PUT", put}, {"POST", post}, {"DELETE", del}}
      .at(verb);
}

}  // namespace

/// A request or an answer that owns its bytes. An answer with no status is a reset.
struct simulated_web::message {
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

class simulated_web::server_end final : public http::responder {
 public:
  server_end(simulated_web& web, node_id server, std::function<void(const message&)> on_answer)
      : web_(web),
        server_(server),
        on_answer_(std::move(on_answer)),
        loop_(web.server_ends_.size() % web.loops_.at(server).size()),
        can_move_(web.server_ends_.size() % 7 != 0) {}

  [[nodiscard]] node_id server() const { return server_; }

  void ask(message request) {
    web_.carry(web_.clients_, server_, [this, request = std::move(request)] {
      arrived_ms_ = now_ms();
      if (web_.handlers_.contains(server_)) {
        queue(request);
      } else {
        abort();
      }
    });
  }
  void hang_up() {
    on_answer_ = nullptr;
    web_.carry(web_.clients_, server_, [this] { closed_ = true; });
  }

  [[nodiscard]] bool serves(std::uint64_t serial) const override { return serial == serial_ && !closed_; }
  [[nodiscard]] millis now_ms() const override { return web_.world_[server_].now_ms(); }
  millis arrived_ms() override { return arrived_ms_; }
  millis completed_ms() override { return arrived_ms_; }
  [[nodiscard]] bool client_gone() const override { return closed_; }
  [[nodiscard]] millis probe_client() override { return now_ms(); }
  void abort() override {
    if (!std::exchange(closed_, true)) {
      answer({});
    }
  }
  void respond(const http::response& whole) override {
    EXPECT_FALSE(whole.source) << "streamed bodies are not simulated";
    ++serial_;
    is_answering_ = false;
    std::string body = std::string(whole.body) + (whole.tail ? *whole.tail : "");
    for (const shared_bytes& buffer : whole.chain) {
      body += *buffer;
    }
    answer({.status = whole.status,
            .headers = std::string(whole.headers),
            .body = std::move(body),
            .number = newest_});
  }

 private:
  void queue(const message& request) {
    web_.world_[web_.loops_.at(server_)[loop_]].after(
        0, util::priority::reads,
        [this, request, loop = loop_] { loop == loop_ ? read(request) : queue(request); });
  }
  void read(const message& request) {
    if (closed_ || request.number < newest_) {
      return;
    }
    const auto owner = edge::loop_for_target(request.target, web_.loops_.at(server_).size());
    if (can_move_ && !is_answering_ && owner && owner != loop_) {
      loop_ = *owner;
      queue(request);
      return;
    }
    is_answering_ = true;
    newest_ = request.number;
    const std::string_view target = request.target;
    const std::size_t mark = target.find('?');
    const std::vector<http::http_field> fields = request.fields();
    web_.handlers_.at(server_)(loop_,
                               {.verb = request.verb,
                                .path = target.substr(0, mark),
                                .query = mark == std::string_view::npos ? "" : target.substr(mark + 1),
                                .body = request.body,
                                .fields = fields},
                               {*this, ++serial_});
  }
  void answer(message sent) {
    web_.carry(server_, web_.clients_, [this, sent = std::move(sent)] {
      if (const auto hear = on_answer_) {  // a copy, since the client may close
        hear(sent);
      }
    });
  }

  simulated_web& web_;
  node_id server_;
  std::function<void(const message&)> on_answer_;
  std::size_t loop_;
  bool can_move_;
  bool is_answering_ = false;
  std::uint64_t serial_ = 0;
  std::uint64_t newest_ = 0;
  millis arrived_ms_ = 0;
  bool closed_ = false;
};

class simulated_web::client_end final : public player::edge_connection {
 public:
  client_end(simulated_web& web, std::string url) : web_(web), url_(std::move(url)) {}
  ~client_end() override { close(); }

  void send(const http::client_request& request, http::http_connection::callback done) override {
    if (done_) {
      close();
    }
    if (!is_open()) {
      const auto server = static_cast<node_id>(std::stoul(url_.substr(url_.rfind('/') + 1)));
      server_ = web_.server_ends_
                    .emplace_back(
                        std::make_unique<server_end>(web_, server, std::bind_front(&client_end::hear, this)))
                    .get();
    }
    done_ = std::move(done);
    sent_wall_ms_ = clock_.wall_ms();
    input_ms_ = 0;
    timeout_.once(request.timeout_ms, [this] { hear({}); });
    server_->ask({.verb = method_of(request.verb),
                  .target = std::string(request.target),
                  .headers = std::string(request.headers),
                  .body = std::string(request.body),
                  .number = ++asked_});
  }
  void ignore_answer() override { done_ = nullptr; }
  void pause_reading(bool /*paused*/) override { ADD_FAILURE() << "stalls are not simulated"; }

  [[nodiscard]] const std::string& origin() const override { return url_; }
  [[nodiscard]] bool is_open() const override { return server_ != nullptr; }
  [[nodiscard]] bool busy() const override { return timeout_.pending(); }
  [[nodiscard]] millis sent_wall_ms() const override { return sent_wall_ms_; }
  [[nodiscard]] millis first_input_ms() const override { return input_ms_; }
  [[nodiscard]] millis last_input_ms() const override { return input_ms_; }

 private:
  void close() {
    if (is_open()) {
      std::exchange(server_, nullptr)->hang_up();
    }
  }
  void hear(const message& answer) {
    if (answer.status != 0 && answer.number != asked_) {
      return;
    }
    timeout_.stop();
    if (answer.status == 0) {
      close();
    } else {
      input_ms_ = clock_.now_ms();
    }
    if (const auto done = std::exchange(done_, nullptr)) {
      const std::vector<http::http_field> fields = answer.fields();
      done({.status = answer.status, .body = answer.body, .fields = fields});
    }
  }

  simulated_web& web_;
  util::scheduler& clock_ = web_.world_[web_.clients_];
  std::string url_;
  util::timer timeout_{clock_};
  server_end* server_ = nullptr;
  http::http_connection::callback done_;
  std::uint64_t asked_ = 0;
  millis sent_wall_ms_ = 0;
  millis input_ms_ = 0;
};

class simulated_web::player_network final : public player::edge_network {
 public:
  explicit player_network(simulated_web& web) : web_(web) {}

  std::unique_ptr<player::edge_connection> connect(std::string origin,
                                                   const http::http_client_options& /*options*/,
                                                   millis /*round_trip_ms*/) override {
    return std::make_unique<client_end>(web_, std::move(origin));
  }
  void send(std::string_view origin, const http::client_request& request,
            http::http_connection::callback done) override {
    web_.send(origin, request, std::move(done));
  }

 private:
  simulated_web& web_;
};

simulated_web::simulated_web(fake_world& world, node_id clients) : world_(world), clients_(clients) {}

simulated_web::~simulated_web() = default;

std::string simulated_web::url_of(node_id server) {
  return "https://" + std::to_string(server);
}

void simulated_web::serve(node_id server, std::vector<node_id> loops, handler handle) {
  loops_[server] = std::move(loops);
  handlers_[server] = std::move(handle);
}

void simulated_web::close(node_id server) {
  handlers_.erase(server);
  for (const auto& each : server_ends_) {
    if (each->server() == server) {
      each->abort();
    }
  }
}

std::unique_ptr<player::edge_network> simulated_web::network() {
  return std::make_unique<player_network>(*this);
}

void simulated_web::send(std::string_view url, const http::client_request& request,
                         http::http_connection::callback done) {
  single_use_.emplace_back(std::make_unique<client_end>(*this, std::string(url)))
      ->send(request, std::move(done));
}

void simulated_web::carry(node_id from, node_id to, std::function<void()> arrive) {
  if (world_.connected(from, to)) {
    world_.at(world_.now_ms() + one_way_ms, std::move(arrive));
  } else {
    world_.at(world_.now_ms() + retransmission_ms,
              [this, from, to, arrive = std::move(arrive)] { carry(from, to, arrive); });
  }
}

}  // namespace touchline::testing
