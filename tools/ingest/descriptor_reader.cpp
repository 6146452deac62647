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
    throw std::system_error(errno, std::generic_category(), "cannot watch the transcoder's output");
  }
}

descriptor_reader::~descriptor_reader() {
  if (source_) {
    loop_.peer_poller().remove(fd(), *this);
  }
}

void descriptor_reader::on_ready(std::uint32_t /*events*/) {
  for (std::array<char, 65536> buffer{}; source_;) {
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

channel::channel() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open a socket to the transcoder");
  }
  reading.reset(ends[0]);
  writing.reset(ends[1]);
}

}  // namespace touchline::ingest
