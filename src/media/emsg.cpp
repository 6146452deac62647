#include "media/emsg.h"

#include <boost/endian/buffers.hpp>

#include "media/boxes.h"

namespace touchline::media {
namespace {

using namespace std::string_view_literals;

constexpr auto box_type_and_version = "emsg\1\0\0\0"sv;
constexpr auto scheme_and_empty_value = "https://aomedia.org/emsg/ID3\0\0"sv;
constexpr auto id3_version_and_flags = "ID3\4\0\0"sv;
constexpr auto frame_flags_and_utf8 = "\0\0\3"sv;
constexpr std::size_t emsg_header_bytes = 32 + scheme_and_empty_value.size();
constexpr std::size_t id3_header_bytes = 10;  // of the tag, and of each frame

template <class Unsigned>
void append_big_endian(std::string& out, Unsigned value) {
  const boost::endian::endian_buffer<boost::endian::order::big, Unsigned, sizeof(Unsigned) * 8> bytes(value);
  out.append(bytes.data(), bytes.data() + sizeof value);
}

/// ID3's sizes have seven bits to a byte.
void append_synchsafe(std::string& out, std::size_t size) {
  for (const int shift : {21, 14, 7, 0}) {
    out.push_back(static_cast<char>(size >> shift & 0x7f));
  }
}

/// The encoding byte, the description, its terminator and the value.
std::size_t content_size(const text_frame& frame) {
  return frame.description.size() + frame.value.size() + 2;
}

}  // namespace

std::size_t emsg_size(std::initializer_list<text_frame> frames) {
  std::size_t size = emsg_header_bytes + id3_header_bytes;
  for (const text_frame& frame : frames) {
    size += id3_header_bytes + content_size(frame);
  }
  return size;
}

void append_emsg(std::string& out, const emsg_timing& timing, std::initializer_list<text_frame> frames) {
  const std::size_t size = emsg_size(frames);
  append_big_endian(out, static_cast<std::uint32_t>(size));
  out += box_type_and_version;
  append_big_endian(out, timing.timescale);
  append_big_endian(out, timing.presentation_time);
  append_big_endian(out, timing.duration);
  append_big_endian(out, timing.id);
  out += scheme_and_empty_value;

  out += id3_version_and_flags;
  append_synchsafe(out, size - emsg_header_bytes - id3_header_bytes);
  for (const text_frame& frame : frames) {
    out += "TXXX";
    append_synchsafe(out, content_size(frame));
    out += frame_flags_and_utf8;
    out += frame.description;
    out += '\0';
    out += frame.value;
  }
}

void insert_before_fragments(std::string& segment, std::string_view boxes) {
  std::string_view rest = segment;
  const auto first = take_box(rest);
  segment.insert(first && first->type == "styp" ? first->whole.size() : 0, boxes);
}

}  // namespace touchline::media
