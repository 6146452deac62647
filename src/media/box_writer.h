// Writes ISO base media boxes and their big-endian fields.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "media/boxes.h"

namespace touchline::media {

inline void append_number(std::string& out, std::uint64_t value, std::size_t width_bytes) {
  while (width_bytes-- > 0) {
    out += static_cast<char>(value >> (8 * width_bytes));
  }
}

inline void append_words(std::string& out, std::initializer_list<std::uint64_t> words) {
  for (const std::uint64_t word : words) {
    append_number(out, word, 4);
  }
}

inline void set_number(std::string& out, std::size_t at, std::uint64_t value, std::size_t width_bytes) {
  for (; width_bytes-- > 0; value >>= 8) {
    out.at(at + width_bytes) = static_cast<char>(value);
  }
}

inline void add_to_u32(std::string& out, std::size_t at, std::size_t amount) {
  set_number(out, at, field_reader(out).skip(at).u32() + amount, 4);
}

/// Appends a box whose content is whatever `write_content` appends.
template <class Write>
void append_box(std::string& out, std::string_view type, const Write& write_content) {
  const std::size_t start = out.size();
  append_number(out, 0, 4);
  out += type;
  write_content();
  add_to_u32(out, start, out.size() - start);
}

/// Copies `boxes`, and has `rewrite` append the content of each of that type.
template <class Rewrite>
void copy_boxes(std::string& out, std::string_view boxes, std::string_view type, const Rewrite& rewrite) {
  while (const auto next = take_box(boxes)) {
    if (next->type == type) {
      append_box(out, type, [&] { rewrite(next->content); });
    } else {
      out += next->whole;
    }
  }
}

}  // namespace touchline::media
