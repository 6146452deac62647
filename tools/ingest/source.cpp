#include "ingest/source.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace touchline::ingest {
namespace {

constexpr std::size_t max_tag_bytes = 35;

}  // namespace

bool is_language_tag(std::string_view text) {
  return text.size() >= 2 && text.size() <= max_tag_bytes &&
         std::ranges::all_of(text,
                             [](unsigned char each) { return absl::ascii_isalnum(each) || each == '-'; });
}

}  // namespace touchline::ingest
