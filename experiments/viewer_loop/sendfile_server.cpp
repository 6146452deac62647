// The bare server of the benchmark, with all but an answer's first bytes lent to the socket from a file in
// memory instead of copied. Those first bytes stand for the viewer's own part, which no two viewers share.
#include <sys/mman.h>
#include <sys/sendfile.h>

#include "bare_server.h"

namespace {

class lending_writer {
 public:
  void write(std::span<const int> sockets, const std::string& answer) {
    if (std::exchange(stored_, answer.data()) != answer.data()) {
      file_ = touchline::io::checked_fd(memfd_create("answer", 0), "a file in memory");
      static_cast<void>(::write(file_.get(), answer.data(), answer.size()));
    }
    for (const int fd : sockets) {
      send(fd, answer.data(), own_bytes, MSG_NOSIGNAL | MSG_MORE);
      off_t from = own_bytes;
      sendfile(fd, file_.get(), &from, answer.size() - own_bytes);
    }
  }

 private:
  static constexpr std::size_t own_bytes = 600;
  const char* stored_ = nullptr;
  touchline::io::unique_fd file_;
};

}  // namespace

int main(int argc, char** argv) {
  return touchline::bench::run_bare_server<lending_writer>(argc, argv);
}
