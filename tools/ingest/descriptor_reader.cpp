#include "ingest/descriptor_reader.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace touchline::ingest {

descriptor_reader::descriptor_reader(io::loop& owner, io::unique_fd source, handler on_bytes)
    : loop_(owner), source_(std::move(source)), on_bytes_(std::move(on_bytes)) {
  if (fcntl(fd(), F_SETFL, O_NONBLOCK) != 0 || !loop_.peer_poller().add(fd(), EPOLLIN, *this)) {
    throw std::system_error(errno, std::generic_category(), "cannot watch ffmpeg's output");
  }
}

descriptor_reader::~descriptor_reader() {
  if (source_) {
    loop_.peer_poller().remove(fd(), *this);
  }
}

void descriptor_reader::drain() {
  for (std::array<char, 4096> buffer{}; source_;) {
    const ssize_t count = read(fd(), buffer.data(), buffer.size());
    if (count < 0 && errno == EAGAIN) {
      return;
    }
    if (count <= 0) {
      loop_.peer_poller().remove(fd(), *this);
      source_.reset();
    }
    on_bytes_({buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(count, 0))});
  }
}

descriptor_reader::handler by_line(std::function<void(std::string_view line)> on_line,
                                   std::function<void()> on_end) {
  return [on_line = std::move(on_line), on_end = std::move(on_end),
          unfinished = std::string()](std::string_view bytes) mutable {
    unfinished += bytes;
    for (std::size_t end = 0; (end = unfinished.find('\n')) != std::string::npos;
         unfinished.erase(0, end + 1)) {
      on_line(std::string_view(unfinished).substr(0, end));
    }
    if (bytes.empty()) {
      on_end();
    }
  };
}

channel::channel() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open a socket to ffmpeg");
  }
  reading.reset(ends[0]);
  writing.reset(ends[1]);
}

}  // namespace touchline::ingest
