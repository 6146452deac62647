#include "media/h264/bits.h"

#include <bit>

#include "media/box_writer.h"
#include "media/unsupported.h"

namespace touchline::media::h264 {
namespace {

constexpr char prevention_byte = 3;

bool bit_at(std::string_view bytes, std::size_t position) {
  return (static_cast<unsigned char>(bytes[position / 8]) >> (7 - position % 8) & 1) != 0;
}

}  // namespace

std::string unescape(std::string_view nal) {
  std::string rbsp;
  rbsp.reserve(nal.size());
  int zeros = 0;
  for (const char byte : nal) {
    if (zeros < 2 || byte != prevention_byte) {
      rbsp += byte;
    }
    zeros = byte == 0 ? zeros + 1 : 0;
  }
  return rbsp;
}

std::size_t escaped_size(std::string_view nal, std::size_t rbsp_bytes) {
  std::size_t size = 0;
  for (int zeros = 0; rbsp_bytes > 0 && size < nal.size(); ++size) {
    rbsp_bytes -= zeros < 2 || nal[size] != prevention_byte ? 1 : 0;
    zeros = nal[size] == 0 ? zeros + 1 : 0;
  }
  return size;
}

void append_nal(std::string& out, std::string_view rbsp) {
  const std::size_t start = out.size();
  append_number(out, 0, 4);
  int zeros = 0;
  for (const char byte : rbsp) {
    if (zeros == 2 && static_cast<unsigned char>(byte) <= prevention_byte) {
      out += prevention_byte;
      zeros = 0;
    }
    out += byte;
    zeros = byte == 0 ? zeros + 1 : 0;
  }
  add_to_u32(out, start, out.size() - start - 4);
}

std::uint32_t bit_reader::bits(unsigned count) {
  require(position_ + count <= bytes_.size() * 8, "a header is cut short");
  std::uint32_t value = 0;
  for (; count > 0; --count) {
    value = value << 1 | (bit_at(bytes_, position_++) ? 1 : 0);
  }
  return value;
}

std::uint32_t bit_reader::ue() {
  unsigned zeros = 0;
  while (!flag()) {
    require(++zeros < 31, "a header is damaged");
  }
  return (1U << zeros) - 1 + bits(zeros);
}

std::int32_t bit_reader::se() {
  const auto code = static_cast<std::int32_t>(ue());
  return code % 2 != 0 ? (code + 1) / 2 : -code / 2;
}

bit_reader& bit_reader::skip(std::size_t count) {
  require(count <= (bytes_.size() * 8) - position_, "a header is cut short");
  position_ += count;
  return *this;
}

bit_reader& bit_reader::skip_codes(std::size_t count) {
  for (; count > 0; --count) {
    ue();
  }
  return *this;
}

std::size_t bit_reader::remaining() const {
  for (std::size_t end = bytes_.size() * 8; end > position_; --end) {
    if (bit_at(bytes_, end - 1)) {
      return end - 1 - position_;
    }
  }
  return 0;
}

bit_writer& bit_writer::bits(std::uint64_t value, unsigned count) {
  for (; count > 0; --count, ++size_) {
    if (size_ % 8 == 0) {
      bytes_ += '\0';
    }
    bytes_.back() = static_cast<char>(bytes_.back() | (value >> (count - 1) & 1) << (7 - size_ % 8));
  }
  return *this;
}

bit_writer& bit_writer::ue(std::uint32_t value) {
  const std::uint64_t code = std::uint64_t{value} + 1;
  const auto width = static_cast<unsigned>(std::bit_width(code));
  return bits(0, width - 1).bits(code, width);
}

bit_writer& bit_writer::se(std::int32_t value) {
  return ue(static_cast<std::uint32_t>(value > 0 ? (2 * value) - 1 : -2 * value));
}

bit_writer& bit_writer::copy(std::string_view rbsp, std::size_t from, std::size_t to) {
  for (; from < to; ++from) {
    flag(bit_at(rbsp, from));
  }
  return *this;
}

std::string bit_writer::finish(bool padding) {
  while (size_ % 8 != 0) {
    flag(padding);
  }
  size_ = 0;
  return std::move(bytes_);
}

}  // namespace touchline::media::h264
