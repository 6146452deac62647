#include "overlay/input/spelling.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace touchline::overlay {

std::string folded(std::string_view word) {
  std::string letters = absl::AsciiStrToLower(std::string(word));
  std::erase_if(letters, [](char each) { return absl::ascii_isspace(each) || absl::ascii_ispunct(each); });
  return letters;
}

bool is_near_miss(std::string_view written, std::string_view known) {
  const std::string a = folded(written);
  const std::string b = folded(known);
  if (b.size() <= 2) {
    return a == b;
  }
  // What is left between their common prefix and their common suffix.
  const auto [a_begin, b_begin] = std::ranges::mismatch(a, b);
  const auto [a_end, b_end] =
      std::mismatch(a.rbegin(), std::reverse_iterator(a_begin), b.rbegin(), std::reverse_iterator(b_begin));
  const std::string_view a_rest(a_begin, a_end.base());
  const std::string_view b_rest(b_begin, b_end.base());
  return std::max(a_rest.size(), b_rest.size()) <= 1 ||
         (a_rest.size() == 2 && std::ranges::equal(a_rest, std::string(b_rest.rbegin(), b_rest.rend())));
}

}  // namespace touchline::overlay
