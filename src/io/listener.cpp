#include "io/listener.h"

#include <fcntl.h>
#include <sys/epoll.h>

#include <system_error>

#include "util/log.h"

namespace touchline::io {
namespace {

constexpr int accepts_per_turn = 16;
constexpr millis retry_ms = 50;

unique_fd accept_from(const unique_fd& socket) {
  return unique_fd(accept4(socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

unique_fd copy_of(const unique_fd& fd) {
  return unique_fd(fcntl(fd.get(), F_DUPFD_CLOEXEC, 0));
}

}  // namespace

listener::listener(loop& owner, util::priority level, unique_fd listening, acceptor on_accept)
    : watcher(level),
      clock_(owner),
      events_(level == util::priority::peers ? owner.peer_poller() : owner.client_poller()),
      socket_(std::move(listening)),
      reserve_(copy_of(socket_)),
      on_accept_(std::move(on_accept)),
      retry_(owner),
      backlog_limit_(owner) {
  if (!events_.add(socket_.get(), EPOLLIN | EPOLLET, *this)) {
    throw std::system_error(errno, std::generic_category(), "cannot watch a listening socket");
  }
}

listener::~listener() {
  events_.remove(socket_.get(), *this);
}

void listener::limit_backlog(int connections, millis for_ms) {
  listen(socket_.get(), connections);
  backlog_limit_.once(for_ms, [this] { listen(socket_.get(), listen_backlog); });
}

millis listener::backlogged_ms() const {
  return backlogged_since_ms_ ? clock_.running_ms() - *backlogged_since_ms_ : 0;
}

void listener::on_ready(std::uint32_t /*events*/) {
  for (int accepted = 0; accepted < accepts_per_turn; ++accepted) {
    if (!accept_one()) {
      backlogged_since_ms_.reset();
      return;
    }
  }
  backlogged_since_ms_ = backlogged_since_ms_.value_or(clock_.running_ms());
  events_.revisit(*this);
}

bool listener::accept_one() {
  if (unique_fd socket = accept_from(socket_)) {
    on_accept_(std::move(socket), false);
    return true;
  }
  const int error = errno;
  if (error == EAGAIN) {
    return false;
  }
  if (error == ECONNABORTED || ((error == EMFILE || error == ENFILE) && reject_one())) {
    return true;
  }
  log::warn("cannot accept connections", {{"cause", std::generic_category().message(error)}});
  retry_.once(retry_ms, [this] { events_.revisit(*this); });
  return false;
}

bool listener::reject_one() {
  reserve_.reset();
  unique_fd socket = accept_from(socket_);
  const bool accepted = static_cast<bool>(socket);
  if (accepted) {
    on_accept_(std::move(socket), true);
  }
  reserve_ = copy_of(socket_);
  return accepted;
}

}  // namespace touchline::io
