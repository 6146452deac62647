// Cuts a connection's bytes into frames: a 4-byte big-endian length, a 1-byte kind, and that many bytes.
// A frame that arrives whole is not copied.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace touchline::rpc {

constexpr std::size_t max_frame_bytes = std::size_t{16} << 20;

struct frame_head {
  boost::endian::big_uint32_t size = 0;
  std::uint8_t kind = 0;
};

struct frame {
  std::uint8_t kind;
  std::string_view bytes;  // valid as long as the input is, and until the next read()
};

class frame_reader {
 public:
  /// Takes the next frame off the front of `input`. If there is no whole one, it keeps the rest for later.
  std::optional<frame> read(std::string_view& input);
  /// Of the frame whose end has not arrived, or 0.
  [[nodiscard]] std::uint8_t partial_kind() const;
  /// A frame was over the limit. Nothing more can be read.
  [[nodiscard]] bool failed() const { return failed_; }

 private:
  std::string partial_;  // the start of a frame whose end has not arrived
  std::string whole_;    // the last frame, if it came in pieces
  bool failed_ = false;
};

}  // namespace touchline::rpc
