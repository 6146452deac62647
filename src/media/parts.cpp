#include "media/parts.h"

#include "media/boxes.h"

namespace touchline::media {

std::optional<std::string_view> take_part(std::string_view& bytes) {
  std::string_view rest = bytes;
  while (const auto next = take_box(rest)) {
    if (next->type == "mdat") {
      const std::string_view part = bytes.substr(0, bytes.size() - rest.size());
      bytes = rest;
      return part;
    }
  }
  return std::nullopt;
}

std::vector<std::string_view> split_parts(std::string_view segment, std::uint32_t planned) {
  std::vector<std::string_view> parts;
  while (parts.size() + 1 < planned) {
    const auto part = take_part(segment);
    if (!part) {
      break;
    }
    parts.push_back(*part);
  }
  if (!parts.empty() && !segment.empty()) {
    parts.push_back(segment);
  }
  return parts;
}

}  // namespace touchline::media
