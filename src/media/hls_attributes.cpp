#include "media/hls_attributes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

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

std::vector<std::string_view> lines_of(std::string_view text) {
  std::vector<std::string_view> lines;
  for (const absl::string_view raw :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n', absl::SkipWhitespace())) {
    const absl::string_view line = absl::StripAsciiWhitespace(raw);
    lines.emplace_back(line.data(), line.size());
  }
  return lines;
}

std::pair<std::string, std::string> split_at(std::string_view text, char separator) {
  const std::string_view first = take_until(text, separator);
  return {std::string(first), std::string(text)};
}

double seconds_in(std::string_view value) {
  constexpr double max_s = 86'400;
  std::string number = split_at(value, ',').first;
  std::erase(number, '"');
  double seconds = 0;
  return absl::SimpleAtod(number, &seconds) && seconds > 0 ? std::min(seconds, max_s) : 0;
}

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
