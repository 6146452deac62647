#include "many_edges/peer_port.h"

namespace touchline::testing {
namespace {

constexpr std::size_t tls_hello_bytes = 300;

}  // namespace

class peer_port::connection final : public rpc::mesh_connection,
                                    public std::enable_shared_from_this<connection> {
 public:
  /// A caller has an identity, and the node that it calls a way to check that.
  static std::shared_ptr<connection> open(peer_port& port, std::shared_ptr<tcp_socket> socket,
                                          observer& listener, std::string identity,
                                          rpc::mesh_network::key_lookup key_for) {
    auto made = std::make_shared<connection>(port, std::move(socket), listener);
    made->key_for_ = std::move(key_for);
    made->socket_->user_timeout_ms = rpc::max_unacknowledged_ms;
    made->socket_->max_timeout_ms = rpc::max_retransmit_wait_ms;
    made->socket_->on_ready = [self = made.get()] { self->port_.wake(self->shared_from_this()); };
    if (!identity.empty()) {
      made->socket_->write(std::move(identity), tls_hello_bytes);
    }
    port.wake(made);
    return made;
  }
  connection(peer_port& port, std::shared_ptr<tcp_socket> socket, observer& listener)
      : mesh_connection(listener), port_(port), socket_(std::move(socket)) {}
  ~connection() override { close(); }

  void send(std::uint8_t kind, std::initializer_list<std::string_view> parts) override {
    if (const std::size_t rank = rpc::rank_of(static_cast<rpc::channel>(kind)); rank < rpc::channels.size()) {
      ++port_.counts.frames.at(rank);
    }
    if (unsent_.empty()) {
      port_.unflushed_.push_back(shared_from_this());
      port_.wake(nullptr);
    }
    const rpc::frame_head head{static_cast<std::uint32_t>(rpc::total_size(parts)), kind};
    unsent_.append(reinterpret_cast<const char*>(&head), sizeof head);
    for (const std::string_view part : parts) {
      unsent_ += part;
    }
  }
  /// The mesh calls it once the connection has become a link.
  void stop_probing() override { port_.counts.links += std::exchange(is_link_, true) ? 0 : 1; }
  void prefer_low_delay() override { socket_->linear_timeouts = true; }
  /// All of the node's, since the mesh goes through them in an order that no seed fixes.
  void flush() override { port_.flush(); }
  void close() override {
    port_.counts.links -= std::exchange(is_link_, false) ? 1 : 0;
    closed_ = true;
    socket_->close();
  }

  [[nodiscard]] bool connected() const override { return socket_->connected(); }
  [[nodiscard]] bool backlogged() const override { return socket_->backlogged(); }
  [[nodiscard]] bool receiving(rpc::channel /*on*/) const override { return false; }
  [[nodiscard]] std::size_t queued_bytes() const override { return unsent_.size(); }

  [[nodiscard]] rpc::write_progress progress() const override {
    return {socket_->written_bytes() + unsent_.size(),
            socket_->written_bytes() - socket_->unacknowledged_bytes()};
  }

  void write_unsent() {
    if (secure_ && !closed_ && !unsent_.empty()) {
      const std::size_t bytes = unsent_.size();
      socket_->write(std::exchange(unsent_, {}), bytes);
      if (bytes >= rpc::max_committed_bytes) {
        port_.wake(shared_from_this());  // it has room again
      }
    }
  }

  void take_turn() {
    while (!closed_ && socket_->has_input()) {
      const std::string bytes = *socket_->read();
      secure_ ? take_frames(bytes) : take_handshake(bytes);
    }
    if (closed_) {
      return;
    }
    if (const char* cause = socket_->end_cause()) {
      close();
      listener().on_end(*this, cause);
    } else if (has_room()) {
      listener().on_room(*this);
    }
  }

 private:
  void take_handshake(const std::string& bytes) {
    if (key_for_ && key_for_(bytes).empty()) {
      socket_->abort();
      return;
    }
    if (key_for_) {
      socket_->write("", tls_hello_bytes);
    }
    secure_ = true;
    write_unsent();
  }
  void take_frames(std::string_view bytes) {
    while (!closed_) {
      const std::optional<rpc::frame> next = frames_.read(bytes);
      if (!next) {
        return;
      }
      listener().on_frame(*this, next->kind, next->bytes);
    }
  }

  peer_port& port_;
  std::shared_ptr<tcp_socket> socket_;
  rpc::mesh_network::key_lookup key_for_;
  rpc::frame_reader frames_;
  std::string unsent_;
  bool secure_ = false;
  bool is_link_ = false;
  bool closed_ = false;
};

class peer_port::dialer final : public rpc::mesh_dialer {
 public:
  explicit dialer(peer_port& port) : port_(port) {}

  void dial(const std::string& address, std::string identity, std::string /*key*/,
            rpc::mesh_connection::observer& listener, callback done) override {
    ++port_.counts.dials;
    const auto [path, called] = port_.route_to_(address);
    done(connection::open(port_, tcp_socket::dial(port_.world_, path, called->listener_), listener,
                          std::move(identity), nullptr),
         "");
  }
  void cancel() override {}
  void skip_address() override {}

 private:
  peer_port& port_;
};

class peer_port::whole_network final : public rpc::mesh_network {
 public:
  explicit whole_network(peer_port& port) : port_(port) {}

  void listen(std::function<void(const answerer&)> on_call) override { port_.on_call_ = std::move(on_call); }
  std::unique_ptr<rpc::mesh_dialer> make_dialer() override { return std::make_unique<dialer>(port_); }

 private:
  peer_port& port_;
};

peer_port::peer_port(fake_world& world, node_id node, router route_to)
    : world_(world), node_(world[node]), route_to_(std::move(route_to)) {
  listener_.accept = [this](const std::shared_ptr<tcp_socket>& socket) {
    node_.after(0, [this, socket] {
      on_call_([&](rpc::mesh_network::key_lookup key_for, rpc::mesh_connection::observer& listener) {
        return connection::open(*this, socket, listener, "", std::move(key_for));
      });
    });
  };
}

std::unique_ptr<rpc::mesh_network> peer_port::network() {
  return std::make_unique<whole_network>(*this);
}

void peer_port::wake(std::shared_ptr<connection> which) {
  if (which) {
    readable_.push_back(std::move(which));
  }
  if (!turn_.pending()) {
    turn_.once(0, [this] { serve(); });
  }
}

void peer_port::serve() {
  for (const std::shared_ptr<connection>& each : std::exchange(readable_, {})) {
    each->take_turn();
  }
  flush();
}

void peer_port::flush() {
  for (const std::shared_ptr<connection>& each : std::exchange(unflushed_, {})) {
    each->write_unsent();
  }
}

}  // namespace touchline::testing
