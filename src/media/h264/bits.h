// The bit strings inside NAL units (ITU-T H.264, 7.2 and 9.1), and their emulation prevention (7.4.1). HEVC
// has the same.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace touchline::media::h264 {

/// Removes emulation prevention bytes.
std::string unescape(std::string_view nal);
/// How many of its bytes unescape() turns into the first `rbsp_bytes`.
std::size_t escaped_size(std::string_view nal, std::size_t rbsp_bytes);
/// Appends a NAL unit as an MP4 sample holds it: a 4-byte length, then `rbsp` with emulation prevention.
void append_nal(std::string& out, std::string_view rbsp);

/// Throws `unsupported` at the end of its bytes.
class bit_reader {
 public:
  explicit bit_reader(std::string_view rbsp) : bytes_(rbsp) {}

  std::uint32_t bits(unsigned count);
  bool flag() { return bits(1) != 0; }
  std::uint32_t ue();
  std::int32_t se();
  bit_reader& skip(std::size_t count);
  /// Exp-Golomb codes, signed or not.
  bit_reader& skip_codes(std::size_t count);

  [[nodiscard]] std::size_t position() const { return position_; }
  /// The bits that are left before the stop bit.
  [[nodiscard]] std::size_t remaining() const;

 private:
  std::string_view bytes_;
  std::size_t position_ = 0;
};

class bit_writer {
 public:
  bit_writer& bits(std::uint64_t value, unsigned count);
  bit_writer& flag(bool value) { return bits(value ? 1 : 0, 1); }
  bit_writer& ue(std::uint32_t value);
  bit_writer& se(std::int32_t value);
  /// Copies bits [from, to) of `rbsp`.
  bit_writer& copy(std::string_view rbsp, std::size_t from, std::size_t to);
  bit_writer& append(const bit_writer& other) { return copy(other.bytes_, 0, other.size_); }

  /// The bytes, with the last one filled up with `padding` bits.
  std::string finish(bool padding);

 private:
  std::string bytes_;
  std::size_t size_ = 0;
};

}  // namespace touchline::media::h264
