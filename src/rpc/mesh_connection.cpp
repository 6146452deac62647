#include "rpc/mesh_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "io/tcp_info.h"
#include "util/log.h"

namespace touchline::rpc {
namespace {

/// Left alone, TCP backs off for many seconds under a partition. Dialling again heals sooner.
constexpr int max_unacknowledged_ms = 1500;
/// Time for TCP to repeat a lost packet.
constexpr millis max_pause_in_frame_ms = 500;

/// About what an urgent message may find ahead of it, in this process and again in the kernel.
constexpr std::size_t max_committed_bytes = std::size_t{192} << 10;
constexpr int interactive_priority = 6;  // TC_PRIO_INTERACTIVE, the highest that needs no privilege

}  // namespace

std::optional<hello> hello::parse(std::uint8_t kind, std::string_view bytes, node_id self) {
  hello parsed;
  bytes.copy(reinterpret_cast<char*>(&parsed), sizeof parsed);
  if (kind != hello_kind || bytes.size() < offsetof(hello, incarnation) || parsed.on > lane::bulk) {
    return std::nullopt;
  }
  if (parsed.to != self) {
    log::warn("peer has this address for another node", {{"peer", +parsed.from}, {"wanted", +parsed.to}});
    return std::nullopt;
  }
  return parsed;
}

std::size_t total_size(std::initializer_list<std::string_view> parts) {
  std::size_t total = 0;
  for (const std::string_view part : parts) {
    total += part.size();
  }
  return total;
}

mesh_connection::mesh_connection(io::loop& owner, io::unique_fd socket, io::tls_session session,
                                 observer& listener)
    : loop_(owner), observer_(&listener), stream_(owner.peer_poller(), *this) {
  io::set_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, max_unacknowledged_ms);
  io::set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, 1);
  io::set_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, 1);
  io::set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  stream_.open(std::move(socket), std::move(session));
}

void mesh_connection::stop_probing() {
  io::set_option(stream_.fd(), SOL_SOCKET, SO_KEEPALIVE, 0);
}

void mesh_connection::prefer_low_delay() {
  io::set_option(stream_.fd(), SOL_SOCKET, SO_PRIORITY, interactive_priority);
  io::set_option(stream_.fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_committed_bytes);
  io::set_option(stream_.fd(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

bool mesh_connection::backlogged() const {
  return io::is_backlogged(stream_.fd());
}

bool mesh_connection::receiving(channel on) const {
  return frames_.partial_kind() == static_cast<std::uint8_t>(on) &&
         io::ms_since_input(stream_.fd()) < max_pause_in_frame_ms;
}

bool mesh_connection::has_room() const {
  return stream_.queued_bytes() < max_committed_bytes;
}

void mesh_connection::send(std::uint8_t kind, std::initializer_list<std::string_view> parts) {
  const frame_head head{static_cast<std::uint32_t>(total_size(parts)), kind};
  stream_.queue({reinterpret_cast<const char*>(&head), sizeof head});
  for (const std::string_view part : parts) {
    stream_.queue(part);
  }
  stream_.revisit();
}

void mesh_connection::on_ready(std::uint32_t events) {
  const auto keep_alive = shared_from_this();
  stream_.notice(events);
  std::string_view input = stream_.read(loop_.read_buffer());
  while (stream_.is_open()) {
    const std::optional<frame> next = frames_.read(input);
    if (!next) {
      break;
    }
    observer_->on_frame(*this, next->kind, next->bytes);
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
    observer_->on_room(*this);
  }
}

void mesh_connection::end(const std::string& cause) {
  if (stream_.is_open()) {
    stream_.close();
    observer_->on_end(*this, cause);
  }
}

}  // namespace touchline::rpc
