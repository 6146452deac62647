#include "media/subtitles/cues.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <cmath>

#include "media/unsupported.h"

namespace touchline::media {
namespace {

std::string clean(std::string_view text, const char* between_lines) {
  std::string valid;
  icu::UnicodeString::fromUTF8(text).toUTF8String(valid);
  std::erase(valid, '\0');
  std::vector<absl::string_view> lines =
      absl::StrSplit(valid, absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  for (absl::string_view& line : lines) {
    line = absl::StripAsciiWhitespace(line);
  }
  return absl::StrReplaceAll(absl::StrJoin(lines, between_lines), {{"-->", "--&gt;"}});
}

}  // namespace

void cue_list::add(time_span when, std::string_view text, std::string_view settings) {
  model::cue cue;
  cue.set_start_ms(std::clamp(when.start_ms, -max_cue_time_ms, max_cue_time_ms));
  cue.set_end_ms(std::clamp(when.end_ms, -max_cue_time_ms, max_cue_time_ms));
  cue.set_text(clean(text, "\n"));
  cue.set_settings(clean(settings, " "));
  require(cue.text().size() + cue.settings().size() <= max_cue_bytes, "a cue has more than 1,024 bytes");
  if (!cue.text().empty() && cue.start_ms() < cue.end_ms()) {
    require(cues.size() < max_cues_a_file, "it has more than 10,000 cues");
    cues.push_back(std::move(cue));
  }
}

void shift(model::cue& cue, millis by_ms) {
  cue.set_start_ms(cue.start_ms() + by_ms);
  cue.set_end_ms(cue.end_ms() + by_ms);
}

void unwrap(model::cue& cue, millis near_ms) {
  constexpr double turn_ms = 0x1p33 / 90;
  shift(cue, std::llround(std::round(static_cast<double>(near_ms - cue.start_ms()) / turn_ms) * turn_ms));
}

}  // namespace touchline::media
