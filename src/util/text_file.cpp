#include "util/text_file.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unicode/uniset.h>

#include <stdexcept>

#include "util/files.h"

namespace touchline::util {
namespace {

icu::UnicodeSet characters(const char16_t* pattern) {
  UErrorCode status = U_ZERO_ERROR;
  return {pattern, status};
}

std::size_t leading(const icu::UnicodeSet& set, absl::string_view text) {
  return set.spanUTF8(text.data(), static_cast<std::int32_t>(text.size()), USET_SPAN_CONTAINED);
}

}  // namespace

std::vector<std::string> lines_of_text(std::string_view text, std::string_view source) {
  // ICU reads what is not UTF-8 as U+FFFD.
  static const icu::UnicodeSet textual = characters(uR"([[^[:Cc:]\uFFFD]\t])");
  static const icu::UnicodeSet unseen = characters(uR"([[:White_Space:][:Bidi_Control:]\u200B\u2060\uFEFF])");
  std::vector<std::string> lines;
  for (absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), absl::ByAnyChar("\r\n"))) {
    if (leading(textual, line) != line.size()) {
      throw std::runtime_error(fmt::format("{} is not UTF-8 text. Save it as UTF-8", source));
    }
    line.remove_prefix(leading(unseen, line));
    if (!line.empty()) {
      lines.emplace_back(line.data(), unseen.spanBackUTF8(line.data(), static_cast<std::int32_t>(line.size()),
                                                          USET_SPAN_CONTAINED));
    }
  }
  return lines;
}

std::vector<std::string> read_lines(const std::filesystem::path& path) {
  return lines_of_text(read_file(path), path.string());
}

std::string read_line(const std::filesystem::path& path) {
  const std::vector<std::string> lines = read_lines(path);
  if (lines.size() != 1) {
    throw std::runtime_error(path.string() + (lines.empty() ? " is empty" : " must have only one line"));
  }
  return lines.front();
}

}  // namespace touchline::util
