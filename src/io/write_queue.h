// Bytes that wait to be written, in order. Small pieces are joined; shared ones are never copied.
// An empty queue holds no memory.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/uio.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "util/types.h"

namespace touchline::io {

/// Bytes to write. What the socket cannot take at once is copied, unless it is shared.
struct write_piece {
  write_piece(std::string_view view) : bytes(view) {}
  /// Null is empty. The pointer itself must last until write() returns.
  write_piece(const shared_bytes& buffer) : bytes(buffer ? *buffer : std::string_view()), shared(&buffer) {}
  /// A part of the buffer, or bytes that are not shared if that is null.
  write_piece(const shared_bytes& buffer, std::string_view part)
      : bytes(part), shared(buffer ? &buffer : nullptr) {}

  std::string_view bytes;
  const shared_bytes* shared = nullptr;
};

/// It is given the queue's own reference, once for each piece.
using buffer_visitor = absl::FunctionRef<void(const shared_bytes&)>;

class write_queue {
 public:
  /// Pieces are joined up to the size of one TLS record.
  static constexpr std::size_t join_bytes = std::size_t{16} << 10;

  void append(std::string_view bytes);
  void add(const write_piece& more);

  /// The first piece. The queue must not be empty.
  [[nodiscard]] std::string_view front() const { return pieces_.front().rest(); }
  /// Null unless the first piece is part of a shared buffer.
  [[nodiscard]] const shared_bytes& front_buffer() const { return pieces_.front().shared; }
  /// Points `into` at the first pieces, and returns how many. It stops before a later one that has a memory
  /// file.
  [[nodiscard]] std::size_t gather(std::span<iovec> into) const;
  void consume(std::size_t bytes);

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t piece_count() const { return pieces_.size(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  /// Of the pieces that are not shared.
  [[nodiscard]] std::size_t copied_bytes() const;
  void for_each_shared(buffer_visitor visit) const;

 private:
  struct piece {
    std::string copied;
    shared_bytes shared;
    std::string_view part;  // of `shared`
    std::size_t done = 0;

    [[nodiscard]] std::string_view rest() const {
      return (shared ? part : std::string_view(copied)).substr(done);
    }
  };

  std::vector<piece> pieces_;
  std::size_t size_ = 0;
};

inline iovec to_iovec(std::string_view bytes) {
  return {const_cast<char*>(bytes.data()), bytes.size()};  // NOLINT(*-const-cast): writes only read it
}

}  // namespace touchline::io
