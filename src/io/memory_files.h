// Copies of the large buffers that many clients are sent, as files in memory. sendfile() gives a socket a
// reference to a file's pages, where a write copies every byte. A file can be closed while sockets still hold
// its pages.
#pragma once

#include <cstdint>
#include <list>

#include "io/socket.h"
#include "util/types.h"

namespace touchline::io {

class memory_files {
 public:
  /// For a smaller buffer, the copy costs less than a system call of its own.
  static constexpr std::size_t min_bytes = std::size_t{64} << 10;
  /// A file costs about as much as it saves on this many clients.
  static constexpr std::uint32_t min_uses = 8;

  static memory_files& of_this_thread();

  /// One more client is to be sent the buffer, which has at least `min_bytes`.
  void note_use(const shared_bytes& buffer);
  /// Its file, valid until the next note_use(), or -1. The buffer may be null.
  [[nodiscard]] int find(const shared_bytes& buffer) const;

 private:
  struct entry {
    std::weak_ptr<const std::string> buffer;
    std::size_t bytes = 0;
    std::uint32_t uses = 0;
    unique_fd file;

    [[nodiscard]] bool is_for(const shared_bytes& other) const { return buffer.lock() == other; }
  };

  void trim();

  std::list<entry> entries_;  // the most recently used first
};

}  // namespace touchline::io
