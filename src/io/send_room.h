// How much to prepare for a socket at a time, so that little is left over when it is full. Asking the kernel
// costs three system calls, so its answer is kept until it has been used up.
#pragma once

#include <algorithm>
#include <cstddef>

namespace touchline::io {

class send_room {
 public:
  /// This much is prepared without asking.
  static constexpr std::size_t unasked_bytes = std::size_t{64} << 10;
  /// More would not stay in the processor's cache until the kernel copies it.
  static constexpr std::size_t largest_batch_bytes = std::size_t{256} << 10;

  /// All the bytes, or whole TLS records of them. It is never none: only a refusal makes the kernel report
  /// room.
  std::size_t batch_of(int fd, std::size_t bytes);
  void note_sent(std::size_t bytes) {
    known_bytes_ -=
        std::min(known_bytes_, bytes + (bytes / 8));  // the kernel counts its own records of them too
    just_asked_ = false;
  }

 private:
  std::size_t known_bytes_ = 0;
  bool just_asked_ = false;
};

}  // namespace touchline::io
