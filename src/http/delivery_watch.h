// Finds out which of a connection's responses have reached the client's host whole. A response that asks for
// that costs about one system call, and any other costs none.
#pragma once

#include <functional>
#include <vector>

#include "io/socket.h"
#include "io/stream.h"

namespace touchline::http {

class delivery_watch {
 public:
  /// For the response that is about to be written.
  void add(std::function<void()> on_delivered) { waiting_.push_back(std::move(on_delivered)); }

  /// Call it after each write. A stream that fails drops its queue, so later an empty one proves nothing.
  void note_written(const io::stream& stream) {
    if (in_kernel_ < waiting_.size() && stream.queued_bytes() == 0 && !stream.write_closed()) {
      in_kernel_ = waiting_.size();
    }
  }

  /// `finished` says that a FIN has been sent, which the kernel counts as a byte.
  void report(const io::stream& stream, bool finished) {
    const auto left = in_kernel_ == 0 ? std::nullopt : io::unacknowledged_bytes(stream.fd());
    if (!left || *left > (finished ? 1 : 0)) {
      return;
    }
    for (; in_kernel_ > 0; --in_kernel_) {
      waiting_.front()();
      waiting_.erase(waiting_.begin());
    }
  }

 private:
  std::vector<std::function<void()>> waiting_;
  std::size_t in_kernel_ = 0;  // so many of the first have been handed to the socket whole
};

}  // namespace touchline::http
