#include "rpc/mesh_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstddef>

#include "util/log.h"

namespace touchline::rpc {
namespace {

/// Left alone, TCP backs off for many seconds under a partition. Dialling again heals sooner.
constexpr int max_unacknowledged_ms = 1500;

struct frame_head {
  boost::endian::big_uint32_t size = 0;
  std::uint8_t kind = 0;
};

template <class Layout>
Layout read_layout(std::string_view bytes) {
  Layout layout;
  bytes.copy(reinterpret_cast<char*>(&layout), sizeof layout);
  return layout;
}

/// As far as can be told from the start of the frame.
std::size_t frame_bytes(std::string_view start) {
  return sizeof(frame_head) + (start.size() < sizeof(frame_head) ? 0U : +read_layout<frame_head>(start).size);
}

}  // namespace

std::optional<hello> hello::parse(std::uint8_t kind, std::string_view bytes, node_id self) {
  const auto said = read_layout<hello>(bytes);
  if (kind != hello_kind || bytes.size() < offsetof(hello, store) || said.version != wire_version ||
      said.on > lane::bulk) {
    log::warn("peer speaks another wire version", {{"theirs", +said.version}, {"ours", wire_version}});
    return std::nullopt;
  }
  if (said.to != self) {
    log::warn("peer has this address for another node", {{"peer", +said.from}, {"wanted", +said.to}});
    return std::nullopt;
  }
  return said;
}

std::size_t total_size(std::initializer_list<std::string_view> parts) {
  std::size_t total = 0;
  for (const std::string_view part : parts) {
    total += part.size();
  }
  return total;
}

mesh_connection::mesh_connection(io::loop& owner, io::unique_fd socket, io::tls_session session,
                                 observer& told)
    : loop_(owner), observer_(&told), stream_(owner.peer_poller(), *this) {
  io::set_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, max_unacknowledged_ms);
  io::set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, 1);
  io::set_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, 1);
  io::set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  stream_.open(std::move(socket), std::move(session));
}

void mesh_connection::stop_probing() {
  io::set_option(stream_.fd(), SOL_SOCKET, SO_KEEPALIVE, 0);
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
  while (!input.empty() && stream_.is_open()) {
    if (partial_.empty()) {
      deliver_whole_frames(input);
    }
    extend_partial_frame(input);
  }
  if (stream_.ended()) {
    const std::string failure = stream_.failure();
    end(failure.empty() ? "closed by the peer" : failure);
  } else if (stream_.has_input()) {
    stream_.revisit();
  }
}

void mesh_connection::deliver_whole_frames(std::string_view& input) {
  while (stream_.is_open() && input.size() >= frame_bytes(input)) {
    const std::string_view frame = input.substr(0, frame_bytes(input));
    input.remove_prefix(frame.size());
    observer_->on_frame(*this, read_layout<frame_head>(frame).kind, frame.substr(sizeof(frame_head)));
  }
}

void mesh_connection::extend_partial_frame(std::string_view& input) {
  const std::string_view more = input.substr(0, frame_bytes(partial_) - partial_.size());
  input.remove_prefix(more.size());
  partial_ += more;
  const std::size_t whole_bytes = frame_bytes(partial_);
  if (whole_bytes > sizeof(frame_head) + max_frame_bytes) {
    end("a frame is too large");
  } else if (partial_.size() < whole_bytes) {
    partial_.reserve(whole_bytes);
  } else {
    std::string whole;
    whole.swap(partial_);
    std::string_view frame = whole;
    deliver_whole_frames(frame);
  }
}

void mesh_connection::end(const std::string& cause) {
  if (stream_.is_open()) {
    stream_.close();
    observer_->on_end(*this, cause);
  }
}

}  // namespace touchline::rpc
