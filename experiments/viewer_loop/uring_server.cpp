// The bare server of the benchmark, with its burst submitted through io_uring, 256 writes to a system call.
// The difference between the two is the most that io_uring could save.
#include <liburing.h>

#include "bare_server.h"

namespace {

class ring_writer {
 public:
  ring_writer() {
    if (io_uring_queue_init(batch, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_COOP_TASKRUN) != 0) {
      throw std::runtime_error("io_uring is not available");
    }
  }

  void write(std::span<const int> sockets, const std::string& answer) {
    while (!sockets.empty()) {
      const auto now = sockets.first(std::min<std::size_t>(sockets.size(), batch));
      for (const int fd : now) {
        io_uring_prep_send(io_uring_get_sqe(&ring_), fd, answer.data(), answer.size(),
                           MSG_NOSIGNAL | MSG_WAITALL);
      }
      io_uring_submit_and_wait(&ring_, now.size());
      io_uring_cq_advance(&ring_, now.size());
      sockets = sockets.subspan(now.size());
    }
  }

 private:
  static constexpr unsigned batch = 256;
  io_uring ring_{};
};

}  // namespace

int main(int argc, char** argv) {
  return touchline::bench::run_bare_server<ring_writer>(argc, argv);
}
