// Follows the pieces of one response until the client's host has acknowledged them. A whole response is one
// piece. Each is known by its place in the stream, so whatever else is in the socket makes no difference.
// Only a piece that has `on_delivered` or `expires_ms` is followed, and any other costs nothing.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <limits>

#include "io/stream.h"

namespace touchline::http {

class delivery_watch {
 public:
  static constexpr millis never = std::numeric_limits<millis>::max();

  /// For the piece that is about to be written.
  void add(const std::function<void()>& on_delivered, const std::function<millis()>& expires_ms);
  /// That piece is the last that the stream was given.
  void note_written(const io::stream& stream);
  /// That piece, if it is still to be written, never will be.
  void forget_unwritten();
  /// Call it whenever the stream has sent more.
  void note_progress(const io::stream& stream);
  /// Reports and forgets the pieces that lie within so many bytes of the wire.
  void note_acknowledged(std::uint64_t wire_bytes);

  [[nodiscard]] bool empty() const { return pieces_.empty(); }
  [[nodiscard]] bool has_reports_due() const;
  /// The earliest of the pieces', as they last gave it.
  [[nodiscard]] millis expiry_ms() const;
  [[nodiscard]] bool written_piece_expires_by(millis at_ms) const;
  void renew_expiry();
  void waive_expiry();

 private:
  struct piece {
    std::function<void()> on_delivered;
    std::function<millis()> expires_ms;
    millis expiry_ms = never;
    io::output_mark end;
  };

  absl::InlinedVector<piece, 1> pieces_;  // in the stream's order
  bool newest_unwritten_ = false;
};

}  // namespace touchline::http
