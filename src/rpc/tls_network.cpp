// The mesh's connections as TLS 1.3 over TCP.
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include "io/dialer.h"
#include "io/listener.h"
#include "io/stream.h"
#include "io/tcp_info.h"
#include "rpc/mesh_metrics.h"
#include "rpc/mesh_network.h"

namespace touchline::rpc {
namespace {

constexpr int interactive_priority = 6;  // TC_PRIO_INTERACTIVE, the highest that needs no privilege
/// TCP_RTO_MAX_MS, of Linux 6.15. Earlier kernels ignore it, and wait up to half as long as the cut has
/// lasted.
constexpr int tcp_rto_max_ms = 44;

class tls_connection final : public mesh_connection,
                             public io::watcher,
                             public std::enable_shared_from_this<tls_connection> {
 public:
  tls_connection(io::loop& owner, io::unique_fd socket, io::tls_session session, observer& listener);

  void send(std::uint8_t kind, std::initializer_list<std::string_view> parts) override;
  void stop_probing() override;
  void prefer_low_delay() override;
  void flush() override { stream_.flush(); }
  void close() override { stream_.close(); }

  [[nodiscard]] bool connected() const override { return stream_.connected(); }
  [[nodiscard]] bool backlogged() const override;
  [[nodiscard]] bool receiving(channel on) const override;
  [[nodiscard]] std::size_t queued_bytes() const override { return stream_.queued_bytes(); }
  [[nodiscard]] write_progress progress() const override;

 private:
  void on_ready(std::uint32_t events) override;
  void end(const std::string& cause);

  io::loop& loop_;
  io::stream stream_;
  frame_reader frames_;
};

tls_connection::tls_connection(io::loop& owner, io::unique_fd socket, io::tls_session session,
                               observer& listener)
    : mesh_connection(listener), loop_(owner), stream_(owner.peer_poller(), *this) {
  io::set_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, max_unacknowledged_ms);
  io::set_option(socket.get(), IPPROTO_TCP, tcp_rto_max_ms, max_retransmit_wait_ms);
  io::set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, 1);
  io::set_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, 1);
  io::set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  stream_.open(std::move(socket), std::move(session));
}

void tls_connection::stop_probing() {
  io::set_option(stream_.fd(), SOL_SOCKET, SO_KEEPALIVE, 0);
}

void tls_connection::prefer_low_delay() {
  io::set_option(stream_.fd(), SOL_SOCKET, SO_PRIORITY, interactive_priority);
  io::set_option(stream_.fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_committed_bytes);
  io::set_option(stream_.fd(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

bool tls_connection::backlogged() const {
  return io::is_backlogged(stream_.fd());
}

write_progress tls_connection::progress() const {
  // In this order, so that an acknowledgement between the two cannot count as a byte that is still to go.
  const std::uint64_t acknowledged =
      io::progress_of(stream_.fd()).value_or(io::tcp_progress()).acknowledged_bytes;
  int in_kernel = 0;
  ioctl(stream_.fd(), SIOCOUTQ, &in_kernel);
  return {acknowledged + static_cast<std::uint64_t>(in_kernel) + stream_.queued_bytes(), acknowledged};
}

bool tls_connection::receiving(channel on) const {
  return frames_.partial_kind() == static_cast<std::uint8_t>(on) &&
         io::ms_since_input(stream_.fd()) < max_pause_in_frame_ms;
}

void tls_connection::send(std::uint8_t kind, std::initializer_list<std::string_view> parts) {
  const frame_head head{static_cast<std::uint32_t>(total_size(parts)), kind};
  stream_.queue({reinterpret_cast<const char*>(&head), sizeof head});
  for (const std::string_view part : parts) {
    stream_.queue(part);
  }
  stream_.revisit();
}

void tls_connection::on_ready(std::uint32_t events) {
  const auto keep_alive = shared_from_this();
  stream_.notice(events);
  std::string_view input = stream_.read(loop_.read_buffer());
  while (stream_.is_open()) {
    const std::optional<frame> next = frames_.read(input);
    if (!next) {
      break;
    }
    listener().on_frame(*this, next->kind, next->bytes);
  }
  if (frames_.failed()) {
    end("a frame is too large");
  } else if (stream_.ended()) {
    const std::string failure = stream_.failure();
    end(failure.empty() ? "closed by the peer" : failure);
  } else if (stream_.has_input()) {
    stream_.revisit();
  }
  if (stream_.is_open() && has_room()) {
    listener().on_room(*this);
  }
}

void tls_connection::end(const std::string& cause) {
  if (stream_.is_open()) {
    stream_.close();
    listener().on_end(*this, cause);
  }
}

class tls_dialer final : public mesh_dialer {
 public:
  tls_dialer(io::loop& owner, const io::tls_cluster& tls, const std::string& source_host)
      : loop_(owner), tls_(tls), source_host_(source_host) {}

  void dial(const std::string& address, std::string identity, std::string key,
            mesh_connection::observer& listener, callback done) override {
    dialer_.dial(loop_, io::split_endpoint(address), source_host_,
                 [this, &listener, identity = std::move(identity), key = std::move(key),
                  done = std::move(done)](io::unique_fd socket, const std::string& failure) {
                   if (!socket) {
                     done(nullptr, failure);
                     return;
                   }
                   done(std::make_shared<tls_connection>(loop_, std::move(socket),
                                                         tls_.connect(identity, key), listener),
                        "");
                 });
  }
  void cancel() override { dialer_.cancel(); }
  void skip_address() override { dialer_.skip_address(); }

 private:
  io::loop& loop_;
  const io::tls_cluster& tls_;
  const std::string& source_host_;
  io::dialer dialer_;
};

class tls_network final : public mesh_network {
 public:
  tls_network(io::loop& owner, const std::string& listen)
      : loop_(owner),
        listener_(owner, util::priority::peers, listen, std::bind_front(&tls_network::accept, this)),
        source_host_(io::local_address(listener_.fd()).host()) {}

  void listen(std::function<void(const answerer&)> on_call) override { on_call_ = std::move(on_call); }
  std::unique_ptr<mesh_dialer> make_dialer() override {
    return std::make_unique<tls_dialer>(loop_, tls_, source_host_);
  }

 private:
  void accept(io::unique_fd socket, bool out_of_files) {
    if (out_of_files) {
      mesh_metrics::connection_refused("this process has run out of files");
      return;
    }
    on_call_([&](key_lookup key_for, mesh_connection::observer& listener) {
      return std::make_shared<tls_connection>(loop_, std::move(socket), tls_.accept(std::move(key_for)),
                                              listener);
    });
  }

  io::loop& loop_;
  io::listener listener_;
  io::tls_cluster tls_;
  std::string source_host_;
  std::function<void(const answerer&)> on_call_;
};

}  // namespace

std::unique_ptr<mesh_network> make_tls_network(io::loop& owner, const std::string& listen) {
  return std::make_unique<tls_network>(owner, listen);
}

}  // namespace touchline::rpc
