#include "ctl/member_list.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <optional>
#include <stdexcept>

#include "util/json.h"
#include "util/text_file.h"

namespace touchline::ctl {
namespace {

std::optional<std::string> only_field(const std::string& line) {
  if (line.find_first_of("\",;\t ") == std::string::npos && !line.starts_with('\'')) {
    return line;
  }
  const std::string inner = absl::StrReplaceAll(line.substr(1, line.size() - 2), {{R"("")", R"(")"}});
  const bool is_quoted = line == '"' + absl::StrReplaceAll(inner, {{R"(")", R"("")"}}) + '"';
  return is_quoted ? std::optional(inner) : std::nullopt;
}

}  // namespace

std::vector<std::string> parse_member_list(std::string_view text, std::string_view source) {
  std::vector<std::string> subs;
  for (const std::string& line : util::lines_of_text(text, source)) {
    const std::optional<std::string> field = only_field(line);
    if (!field) {
      throw std::runtime_error(fmt::format(
          "{} must have one `sub` on each line, but has {}. Keep only that column, and put double "
          "quotes round a `sub` that has a comma, semicolon, space or quote. Nothing was changed",
          source, util::dump(line)));
    }
    for (std::string& sub : util::lines_of_text(*field, source)) {
      subs.push_back(std::move(sub));
    }
  }
  if (subs.empty()) {
    throw std::runtime_error(fmt::format("{} names no member. Put one `sub` on each line", source));
  }
  return subs;
}

}  // namespace touchline::ctl
