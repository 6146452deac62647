#include "io/stream.h"

#include <absl/container/inlined_vector.h>
#include <sys/epoll.h>
#include <sys/sendfile.h>

#include <array>
#include <system_error>

#include "io/memory_files.h"
#include "io/stream_tls.h"
#include "util/assert.h"

namespace touchline::io {
namespace {

constexpr std::size_t max_gathered_pieces = 64;
constexpr std::uint32_t hang_up_events = EPOLLRDHUP | EPOLLHUP | EPOLLERR;

/// True if any of them has a memory file.
bool note_large_buffers(std::span<const write_piece> pieces) {
  bool has_file = false;
  for (const write_piece& piece : pieces) {
    if (piece.shared != nullptr && piece.bytes.size() >= memory_files::min_bytes) {
      memory_files::of_this_thread().note_use(*piece.shared);
      has_file |= memory_files::of_this_thread().find(*piece.shared) >= 0;
    }
  }
  return has_file;
}

}  // namespace

stream::stream(poller& events, watcher& owner) : events_(events), owner_(owner) {}

stream::~stream() {
  close();
}

void stream::open(unique_fd socket, tls_session session) {
  close();
  socket_ = std::move(socket);
  if (session) {
    tls_ = std::make_unique<tls_layer>(*this, std::move(session));
  }
  watch();
}

stream::detached::detached() = default;
stream::detached::detached(detached&& other) noexcept = default;
stream::detached& stream::detached::operator=(detached&& other) noexcept = default;
stream::detached::~detached() = default;

stream::detached stream::detach() {
  TOUCHLINE_ASSERT(is_open());
  events_.remove(fd(), owner_);
  detached connection;
  connection.socket_ = std::move(socket_);
  connection.status_ = std::exchange(status_, {});
  connection.wire_ = std::exchange(wire_, {});
  connection.tls_ = std::move(tls_);
  return connection;
}

void stream::attach(detached connection) {
  close();
  socket_ = std::move(connection.socket_);
  status_ = connection.status_;
  wire_ = std::move(connection.wire_);
  tls_ = std::move(connection.tls_);
  if (tls_) {
    tls_->move_to(*this);
  }
  watch();
}

void stream::watch() {
  if (!events_.add(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, owner_)) {
    status_ = {.error = errno, .ended = true, .write_closed = true};
    revisit();
  }
}

void stream::close() {
  if (socket_) {
    events_.remove(socket_.get(), owner_);
  }
  socket_.reset();
  tls_.reset();
  wire_ = {};
  status_ = {};
}

void stream::notice(std::uint32_t events) {
  status_.hung_up |= (events & hang_up_events) != 0;
  status_.reset |= (events & EPOLLERR) != 0;
  status_.readable |= (events & (EPOLLIN | hang_up_events)) != 0;
  status_.writable |= (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
  if (!status_.connected && (events & (EPOLLOUT | EPOLLERR)) == EPOLLOUT) {
    status_.connected = true;
    status_.tls_unread = tls_ != nullptr;  // the first read starts the handshake
  }
  flush();
}

std::size_t stream::receive(std::span<char> buffer) {
  if (!status_.readable) {
    return 0;
  }
  const ssize_t got = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (got > 0) {
    status_.readable = status_.hung_up || static_cast<std::size_t>(got) == buffer.size();
    return static_cast<std::size_t>(got);
  }
  status_.readable = false;
  if (got == 0) {
    status_.ended = true;
  } else if (errno != EAGAIN) {
    status_.ended = true;
    note_error();
  }
  return 0;
}

std::string_view stream::read(std::span<char> buffer) {
  if (!has_input()) {
    return {};
  }
  if (!tls_) {
    return {buffer.data(), receive(buffer)};
  }
  if (!status_.connected) {  // it has failed: learn why, without paying for the start of a handshake
    receive(buffer);
    status_.ended = true;
    return {};
  }
  const std::size_t got = tls_->read(buffer);
  flush();
  return {buffer.data(), got};
}

std::size_t stream::transmit(std::span<iovec> pieces, int flags) {
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  return note_sent(sendmsg(socket_.get(), &message, MSG_NOSIGNAL | flags));
}

std::size_t stream::transmit_front() {
  if (const int file = memory_files::of_this_thread().find(wire_.front_buffer()); file >= 0) {
    auto offset = static_cast<off_t>(wire_.front().data() - wire_.front_buffer()->data());
    return note_sent(sendfile(socket_.get(), file, &offset, wire_.front().size()));
  }
  std::array<iovec, max_gathered_pieces> room{};
  const std::span<iovec> pieces = std::span(room).first(wire_.gather(room));
  return transmit(pieces, pieces.size() < wire_.piece_count() ? MSG_MORE : 0);
}

std::size_t stream::note_sent(ssize_t sent) {
  if (sent >= 0) {
    status_.sent_bytes += static_cast<std::size_t>(sent);
    status_.room.note_sent(static_cast<std::size_t>(sent));
    return static_cast<std::size_t>(sent);
  }
  status_.writable = false;
  status_.room = {};
  if (errno != EAGAIN) {
    status_.write_closed = true;
    note_error();
  }
  return 0;
}

void stream::note_error() {
  if (status_.error == 0) {  // the first is the cause
    status_.error = errno;
  }
}

void stream::write(std::span<const write_piece> pieces) {
  std::size_t sent = 0;
  if ((tls_ ? tls_->can_seal_now() : !note_large_buffers(pieces) && wire_.empty()) && status_.writable) {
    absl::InlinedVector<iovec, max_gathered_pieces> gathered;
    for (const write_piece& piece : pieces.first(std::min(pieces.size(), max_gathered_pieces))) {
      gathered.push_back(to_iovec(piece.bytes));
    }
    const std::span all(gathered.data(), gathered.size());
    sent = tls_ ? tls_->seal(all, false) : transmit(all, 0);
  }
  for (const write_piece& piece : pieces) {
    const std::size_t done = std::min(sent, piece.bytes.size());
    sent -= done;
    if (done == piece.bytes.size() || status_.write_closed) {
      continue;
    }
    if (piece.shared == nullptr) {
      queue(piece.bytes.substr(done));
    } else {
      hold({*piece.shared, piece.bytes.substr(done)});
    }
  }
  flush();
}

void stream::queue(std::string_view bytes) {
  if (status_.write_closed) {
    return;
  }
  if (tls_) {
    tls_->queue(bytes);
  } else {
    wire_.append(bytes);
  }
}

void stream::hold(const write_piece& piece) {
  if (status_.write_closed) {
    return;
  }
  if (tls_) {
    tls_->hold(piece);
  } else {
    wire_.add(piece);
  }
}

void stream::flush_wire() {
  while (!wire_.empty() && status_.writable && !status_.write_closed) {
    wire_.consume(transmit_front());
  }
  if (status_.write_closed) {
    wire_ = {};
  }
}

void stream::flush() {
  flush_wire();
  while (tls_ && wire_.empty() && tls_->encrypt_batch()) {
    flush_wire();
  }
}

void stream::finish_writing() {
  if (status_.write_closed) {
    return;
  }
  if (tls_) {
    tls_->send_close_notify();
    flush_wire();
  }
  status_.fin_sent = shutdown(socket_.get(), SHUT_WR) == 0;
  status_.write_closed = true;
}

void stream::abort() {
  reset_at_close(socket_.get());
  tls_.reset();
  wire_ = {};
  status_.reset = true;
  status_.ended = true;
  status_.write_closed = true;
}

void stream::queue_session_ticket() {
  if (tls_) {
    tls_->queue_session_ticket();
  }
}

void stream::forgo_session_ticket() {
  if (tls_) {
    tls_->forgo_session_ticket();
  }
}

bool stream::awaits_client_hello() const {
  return tls_ && tls_->awaits_client_hello();
}

std::string_view stream::server_name() const {
  return tls_ ? tls_->server_name() : std::string_view();
}

bool stream::fall_back_to_plain_text() {
  if (!tls_ || !tls_->peer_is_plain_text()) {
    return false;
  }
  tls_.reset();
  status_.ended = false;
  return true;
}

bool stream::ended_by_peer() const {
  return ended() && failure().empty() && (!tls_ || tls_->has_close_notify());
}

std::string stream::failure() const {
  if (tls_ && !tls_->failure().empty()) {
    return "TLS: " + std::string(tls_->failure());
  }
  return status_.error == 0 ? "" : std::generic_category().message(status_.error);
}

std::size_t stream::queued_bytes() const {
  return status_.write_closed ? 0 : wire_.size() + (tls_ ? tls_->unencrypted().size() : 0);
}

std::size_t stream::copied_bytes() const {
  const std::size_t on_wire = wire_.copied_bytes();
  if (!tls_) {
    return on_wire;
  }
  return on_wire - std::min(on_wire, tls_layer::max_batch_ciphertext_bytes) +
         tls_->unencrypted().copied_bytes();
}

void stream::for_each_shared(buffer_visitor visit) const {
  wire_.for_each_shared(visit);
  if (tls_) {
    tls_->unencrypted().for_each_shared(visit);
  }
}

output_mark stream::mark() const {
  output_mark end{.data_bytes = tls_ ? tls_->encrypted_bytes() + tls_->unencrypted().size() : wire_bytes()};
  locate(end);
  return end;
}

void stream::locate(output_mark& place) const {
  if (place.wire_bytes != output_mark::unknown || status_.write_closed) {
    return;
  }
  if (!tls_) {
    place.wire_bytes = place.data_bytes;
  } else if (tls_->encrypted_bytes() >= place.data_bytes) {
    place.wire_bytes = wire_bytes();
  }
}

std::uint64_t stream::acknowledged_bytes() const {
  const std::uint64_t counted = status_.sent_bytes + (status_.fin_sent ? 1 : 0);  // a FIN counts as a byte
  const std::uint64_t left = std::min<std::uint64_t>(unacknowledged_bytes(fd()).value_or(counted), counted);
  return std::min(counted - left, status_.sent_bytes);
}

}  // namespace touchline::io
