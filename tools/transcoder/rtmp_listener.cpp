#include "transcoder/rtmp_listener.h"

#include <poll.h>

#include <array>
#include <list>

#include "util/log.h"

namespace touchline::ingest {
namespace {

/// Beyond that the oldest is hung up on.
constexpr std::size_t max_callers = 256;
constexpr int wait_ms = 100;

}  // namespace

rtmp_listener::rtmp_listener(std::string_view url, std::function<bool()> gives_up)
    : gives_up_(std::move(gives_up)), source_(await_publisher(url)), flv_(source_.session.take_flv()) {}

bool rtmp_listener::caller::hear() {
  std::array<char, 32768> bytes{};
  const ssize_t count = recv(socket.get(), bytes.data(), bytes.size(), 0);
  if (count <= 0) {
    return count < 0 && (errno == EAGAIN || errno == EINTR);
  }
  session.receive({bytes.data(), static_cast<std::size_t>(count)});
  if (const std::string replies = session.take_replies(); !replies.empty()) {
    send(socket.get(), replies.data(), replies.size(), MSG_NOSIGNAL);  // they are far smaller than its buffer
  }
  if (session.current() == rtmp_session::stage::refused) {
    log::warn("a caller was refused, as it does not publish RTMP under the input's path and stream key");
  }
  return session.current() <= rtmp_session::stage::publishing;
}

rtmp_listener::caller rtmp_listener::await_publisher(std::string_view url) {
  url.remove_prefix(url.find("//") + 2);
  const std::string_view authority = url.substr(0, url.find('/'));
  const std::string path(url.substr(std::min(authority.size() + 1, url.size())));
  const std::string_view address = authority.substr(authority.rfind('@') + 1);
  const bool has_port = !io::split_endpoint(address, "").port.empty();
  const io::unique_fd listener = io::listen_on(std::string(address) + (has_port ? "" : ":1935"));
  for (std::list<caller> callers; !gives_up_();) {
    std::vector<pollfd> awaited{{listener.get(), POLLIN}};
    for (const caller& each : callers) {
      awaited.push_back({each.socket.get(), POLLIN});
    }
    poll(awaited.data(), awaited.size(), wait_ms);
    for (auto each = callers.begin(); each != callers.end();) {
      const bool is_there = each->hear();
      if (each->session.current() == rtmp_session::stage::publishing) {
        return std::move(*each);
      }
      each = is_there ? std::next(each) : callers.erase(each);
    }
    if (io::unique_fd socket{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
      callers.push_back({std::move(socket), rtmp_session(path)});
    }
    if (callers.size() > max_callers) {
      callers.pop_front();
    }
  }
  throw std::runtime_error("nobody has called");
}

int rtmp_listener::read(std::uint8_t* out, int size) {
  while (flv_.empty() && end_ == 0) {
    pollfd awaited{source_.socket.get(), POLLIN};
    if (gives_up_()) {
      end_ = AVERROR_EXIT;
    } else if (poll(&awaited, 1, wait_ms) != 0 && !source_.hear()) {
      end_ = source_.session.current() == rtmp_session::stage::finished ? AVERROR_EOF : AVERROR(ECONNRESET);
    }
    flv_ = source_.session.take_flv();
  }
  const std::size_t count = flv_.copy(reinterpret_cast<char*>(out), static_cast<std::size_t>(size));
  flv_.erase(0, count);
  return count == 0 ? end_ : static_cast<int>(count);
}

}  // namespace touchline::ingest
