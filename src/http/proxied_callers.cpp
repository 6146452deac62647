#include "http/proxied_callers.h"

#include <sys/epoll.h>

#include "http/proxy_header.h"
#include "util/log.h"

namespace touchline::http {

struct proxied_callers::caller final : io::watcher {
  explicit caller(proxied_callers& list) : io::watcher(util::priority::handshakes), in(list) {}

  void on_ready(std::uint32_t events) override { in.read(*this, events); }

  proxied_callers& in;
  std::list<caller>::iterator place;
  io::unique_fd socket;
  io::ip_address balancer;
  millis connected_after_ms = 0;
  millis since_ms = 0;  // on the running clock
};

proxied_callers::proxied_callers(io::loop& owner, millis timeout_ms, opener open)
    : owner_(owner), timeout_ms_(timeout_ms), open_(std::move(open)) {}

proxied_callers::~proxied_callers() {
  while (!waiting_.empty()) {
    remove(waiting_.front());
  }
}

void proxied_callers::add(io::unique_fd socket, millis connected_after_ms, const io::ip_address& balancer) {
  const auto added = waiting_.emplace(waiting_.end(), *this);
  added->place = added;
  added->socket = std::move(socket);
  added->balancer = balancer;
  added->connected_after_ms = connected_after_ms;
  added->since_ms = owner_.running_ms();
  if (!owner_.client_poller().add(added->socket.get(), EPOLLIN | EPOLLRDHUP | EPOLLET, *added)) {
    waiting_.erase(added);
  }
}

void proxied_callers::sweep() {
  while (!waiting_.empty() && owner_.running_ms() - waiting_.front().since_ms > timeout_ms_) {
    remove(waiting_.front());
  }
}

void proxied_callers::read(caller& from, std::uint32_t events) {
  using enum proxy_header::outcome;
  const std::span<char> buffer = owner_.read_buffer().first(max_proxy_header_bytes);
  const ssize_t got = recv(from.socket.get(), buffer.data(), buffer.size(), MSG_PEEK);
  const proxy_header header = read_proxy_header({buffer.data(), got > 0 ? static_cast<std::size_t>(got) : 0});
  if (header.read == incomplete && (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) == 0) {
    return;
  }
  const io::ip_address client = header.client.value_or(from.balancer);
  const millis connected_after_ms = from.connected_after_ms;
  io::unique_fd socket = remove(from);
  if (header.read == malformed) {
    malformed_.Increment();
    log::warn("a balancer sent a malformed PROXY header", {});
  } else if (header.read == absent ||
             (header.read == complete &&
              std::cmp_equal(recv(socket.get(), buffer.data(), header.size, 0), header.size))) {
    open_(std::move(socket), connected_after_ms, client);
  }
}

io::unique_fd proxied_callers::remove(caller& done) {
  io::unique_fd socket = std::move(done.socket);
  owner_.client_poller().remove(socket.get(), done);
  waiting_.erase(done.place);
  return socket;
}

}  // namespace touchline::http
