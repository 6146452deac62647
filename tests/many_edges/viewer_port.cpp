#include "many_edges/viewer_port.h"

#include "many_edges/http_text.h"
#include "media/emsg.h"

namespace touchline::testing {
namespace {

constexpr std::size_t usual_head_bytes = 100;

http::method method_named(std::string_view verb) {
  if (verb == "GET") {
    return http::method::get;
  }
  return verb == "PUT" ? http::method::put : http::method::post;
}

/// The video is counted and not copied. In its place the player gets the label that fake_compositor gave it.
std::string stand_in_for(const http::response& segment) {
  static const std::string overlay_box = [] {
    std::string box;
    media::append_emsg(box, {}, {{"touchline.overlay", "{}"}, {"touchline.proof", "0"}});
    return box;
  }();
  return overlay_box + *segment.chain.front();
}

}  // namespace

class viewer_port::connection final : public http::responder, public congestion::send_window::connection {
 public:
  explicit connection(viewer_port& port) : port_(port), edge_(port.edge_), expiry_(edge_.host) {}

  void open(std::shared_ptr<tcp_socket> socket) {
    socket_ = std::move(socket);
    socket_->on_ready = [this] { read_soon(); };
    first_serial_ = ++serial_;
    is_new_ = read_promptly_ = true;
    awaits_hello_ = port_.https_;
  }

  [[nodiscard]] bool serves(std::uint64_t serial) const override { return holding_ && serial == serial_; }
  [[nodiscard]] millis now_ms() const override { return edge_.host.now_ms(); }
  millis arrived_ms() override { return arrived_ms_; }
  millis completed_ms() override { return arrived_ms_; }
  [[nodiscard]] bool client_gone() const override { return socket_->end_cause() != nullptr; }
  [[nodiscard]] millis probe_client() override { return now_ms() + socket_->progress().round_trip_ms; }
  void hold_as_standby() override { is_standby_ = true; }
  void abort() override {
    holding_ = false;
    socket_->abort();
    read_soon();
  }
  void respond(const http::response& whole) override {
    holding_ = false;
    read_promptly_ = whole.read_next_promptly;
    std::string text = http_text::write(std::to_string(whole.status), whole.headers, whole.body);
    text += whole.tail ? *whole.tail : "";
    if (whole.traffic != http::traffic_class::other && !whole.chain.empty()) {
      text += stand_in_for(whole);
    } else {
      std::ranges::for_each(whole.chain, [&text](const shared_bytes& piece) { text += *piece; });
    }
    const std::size_t bytes = usual_head_bytes + whole.headers.size() + whole.body_bytes();
    edge_.spend(edge_.costs.write_us);
    edge_.window().sending(*this, serial_, bytes, whole.traffic, whole.viewer);
    socket_->write(std::move(text), bytes, [&host = edge_.host, delivered = whole.on_delivered] {
      if (delivered) {
        host.after(0, delivered);
      }
    });
    expiry_.stop();
    if (whole.expires_ms && !whole.finish_once_begun) {
      reset_when_expired(whole.expires_ms);
    }
    if (socket_->has_input()) {
      read_soon();
    }
  }

  [[nodiscard]] std::optional<io::tcp_progress> progress(std::uint64_t serial) const override {
    return socket_ && serial >= first_serial_ ? std::optional(socket_->progress()) : std::nullopt;
  }
  /// One packet has no pace.
  void cap_pace(std::optional<double> /*bytes_per_ms*/) override {}
  [[nodiscard]] std::uint64_t wire_bytes() const override { return socket_ ? socket_->written_bytes() : 0; }

 private:
  void reset_when_expired(const std::function<millis()>& expires_ms) {
    expiry_.once(expires_ms() - now_ms(), [this, expires_ms] {
      if (socket_->unacknowledged_bytes() > 0) {
        expires_ms() > now_ms() ? reset_when_expired(expires_ms) : abort();
      }
    });
  }

  void read_soon() {
    if (!std::exchange(awaits_turn_, true)) {
      const input usual = read_promptly_ ? input::prompt_request : input::request;
      edge_.enqueue_taken(std::exchange(is_new_, false) ? input::new_connection : usual, [this] { read(); });
    }
  }

  void read() {
    if (holding_ && is_standby_ && socket_->has_input()) {
      respond({.status = 204, .headers = http::no_store});
    }
    while (!holding_ && socket_->has_input()) {
      const std::string text = *socket_->read();
      std::exchange(awaits_hello_, false) ? socket_->write("", server_hello_bytes) : handle(http_text(text));
    }
    awaits_turn_ = false;
    if (client_gone()) {
      holding_ = false;
      expiry_.stop();
      std::exchange(socket_, nullptr)->close();
      port_.unused_.push_back(this);
    }
  }

  void handle(const http_text& request) {
    holding_ = true;
    is_standby_ = false;
    arrived_ms_ = socket_->last_input_ms();
    const std::size_t verb_bytes = request.first_line.find(' ');
    const std::string_view target = request.first_line.substr(verb_bytes + 1);
    const std::size_t path_bytes = std::min(target.find('?'), target.size());
    port_.handle_({.verb = method_named(request.first_line.substr(0, verb_bytes)),
                   .path = target.substr(0, path_bytes),
                   .query = target.substr(std::min(path_bytes + 1, target.size())),
                   .body = request.body,
                   .fields = request.fields},
                  {*this, ++serial_});
  }

  viewer_port& port_;
  simulated_edge& edge_;
  std::shared_ptr<tcp_socket> socket_;
  util::timer expiry_;
  std::uint64_t serial_ = 0;
  std::uint64_t first_serial_ = 0;  // of this client
  millis arrived_ms_ = 0;
  bool is_new_ = false;
  bool awaits_hello_ = false;
  bool awaits_turn_ = false;
  bool holding_ = false;
  bool is_standby_ = false;
  bool read_promptly_ = false;
};

viewer_port::viewer_port(simulated_edge& machine, bool https, handler handle)
    : edge_(machine), https_(https), handle_(std::move(handle)) {
  listener_.takes_call = [this] { return edge_.takes_call(); };
  listener_.accept = [this](std::shared_ptr<tcp_socket> socket) {
    if (unused_.empty()) {
      unused_.push_back(connections_.emplace_back(std::make_unique<connection>(*this)).get());
    }
    connection* const free = unused_.back();
    unused_.pop_back();
    free->open(std::move(socket));
  };
}

viewer_port::~viewer_port() = default;

}  // namespace touchline::testing
