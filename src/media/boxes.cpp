#include "media/boxes.h"

#include <algorithm>

namespace touchline::media {

std::optional<box> take_box(std::string_view& bytes) {
  field_reader header(bytes);
  std::uint64_t size = header.u32();
  header.skip(4);
  if (size == 1) {
    size = header.number(8);
  }
  const std::size_t header_bytes = bytes.size() - header.rest().size();
  if (header.overran() || size < header_bytes || size > bytes.size()) {
    return std::nullopt;
  }
  const std::string_view whole = bytes.substr(0, size);
  bytes.remove_prefix(size);
  return box{.type = whole.substr(4, 4), .content = whole.substr(header_bytes), .whole = whole};
}

std::string_view find_box(std::string_view bytes, std::initializer_list<std::string_view> path) {
  for (const std::string_view type : path) {
    std::optional<box> child = take_box(bytes);
    while (child && child->type != type) {
      child = take_box(bytes);
    }
    if (!child) {
      return {};
    }
    bytes = child->content;
  }
  return bytes;
}

std::uint32_t field_after_dates(std::string_view content) {
  field_reader fields(content);
  const bool wide = fields.number(1) == 1;
  return fields.skip(wide ? 19 : 11).u32();
}

std::uint64_t field_reader::number(std::size_t width_bytes) {
  std::uint64_t value = 0;
  for (const char byte : rest_.substr(0, width_bytes)) {
    value = value << 8 | static_cast<unsigned char>(byte);
  }
  skip(width_bytes);
  return overran_ ? 0 : value;
}

field_reader& field_reader::skip(std::size_t bytes) {
  overran_ = overran_ || bytes > rest_.size();
  rest_.remove_prefix(std::min(bytes, rest_.size()));
  return *this;
}

}  // namespace touchline::media
