#include "media/hls_attributes.h"

#include <algorithm>

namespace touchline::media {
namespace {

/// Removes the text up to the next `end`, and that too.
std::string_view take_until(std::string_view& rest, char end) {
  const std::string_view taken = rest.substr(0, rest.find(end));
  rest.remove_prefix(std::min(taken.size() + 1, rest.size()));
  return taken;
}

}  // namespace

std::vector<hls_attribute> attributes_of(std::string_view line) {
  std::vector<hls_attribute> found;
  for (take_until(line, ':'); !line.empty();) {
    line.remove_prefix(std::min(line.find_first_not_of(", \t"), line.size()));
    const std::string_view name = take_until(line, '=');
    const bool quoted = line.starts_with('"');
    line.remove_prefix(quoted ? 1 : 0);
    found.push_back({name, take_until(line, quoted ? '"' : ',')});
  }
  return found;
}

std::string attribute_of(std::string_view line, std::string_view name) {
  const std::vector<hls_attribute> all = attributes_of(line);
  const auto found = std::ranges::find(all, name, &hls_attribute::name);
  return found == all.end() ? std::string() : std::string(found->value);
}

}  // namespace touchline::media
