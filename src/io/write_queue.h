// Bytes that wait to be written, in order. Small pieces are joined; shared ones are never copied.
// An empty queue holds no memory.
#pragma once

#include <sys/uio.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "util/types.h"

namespace touchline::io {

class write_queue {
 public:
  /// Pieces are joined up to the size of one TLS record.
  static constexpr std::size_t join_bytes = std::size_t{16} << 10;

  void append(std::string_view bytes);
  void append(shared_bytes bytes, std::size_t from);

  /// The first piece. The queue must not be empty.
  [[nodiscard]] std::string_view front() const { return pieces_.front().rest(); }
  /// Null unless the first piece is the end of a shared buffer.
  [[nodiscard]] const shared_bytes& front_buffer() const { return pieces_.front().shared; }
  /// Points `into` at the first pieces, and returns how many. It stops before a later one that has a memory
  /// file.
  [[nodiscard]] std::size_t gather(std::span<iovec> into) const;
  void consume(std::size_t bytes);

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t piece_count() const { return pieces_.size(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  /// The memory that only this queue keeps alive.
  [[nodiscard]] std::size_t copied_bytes() const;

 private:
  struct piece {
    std::string copied;
    shared_bytes shared;
    std::size_t done = 0;

    [[nodiscard]] std::string_view rest() const {
      return std::string_view(shared ? *shared : copied).substr(done);
    }
  };

  std::vector<piece> pieces_;
  std::size_t size_ = 0;
};

inline iovec to_iovec(std::string_view bytes) {
  return {const_cast<char*>(bytes.data()), bytes.size()};  // NOLINT(*-const-cast): writes only read it
}

}  // namespace touchline::io
