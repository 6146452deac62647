#include "media/subtitles/webvtt.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>

#include "media/unsupported.h"

namespace touchline::media {
namespace {

using halves = std::pair<absl::string_view, absl::string_view>;

/// A comma is SubRip's point, and is often left in by converters.
millis read_time(absl::string_view text) {
  constexpr const char* malformed = "a time is not like 00:01:02.345";
  const halves parts =
      absl::StrSplit(absl::StripAsciiWhitespace(text), absl::MaxSplits(absl::ByAnyChar(".,"), 1));
  const std::vector<absl::string_view> fields = absl::StrSplit(parts.first, ':');
  std::uint32_t number = 0;
  require((fields.size() == 2 || fields.size() == 3) && parts.second.size() == 3, malformed);
  millis seconds = 0;
  for (const absl::string_view field : fields) {
    require(absl::SimpleAtoi(field, &number), malformed);
    seconds = (seconds * 60) + number;
  }
  require(absl::SimpleAtoi(parts.second, &number), malformed);
  return (seconds * 1000) + number;
}

millis read_offset(absl::string_view map) {
  millis offset_ms = 0;
  for (const absl::string_view item : absl::StrSplit(map, absl::MaxSplits(',', 1))) {
    const halves named = absl::StrSplit(absl::StripAsciiWhitespace(item), absl::MaxSplits(':', 1));
    std::uint64_t ticks = 0;
    require(named.first == "LOCAL" || (named.first == "MPEGTS" && absl::SimpleAtoi(named.second, &ticks)),
            "its X-TIMESTAMP-MAP is not like LOCAL:00:00:00.000,MPEGTS:900000");
    offset_ms += named.first == "LOCAL" ? -read_time(named.second) : static_cast<millis>(ticks / 90);
  }
  return offset_ms;
}

bool is_timing(absl::string_view line) {
  return absl::StrContains(line, "-->");
}

template <class Line>
Line end_of_block(Line from, Line end) {
  return std::find_if(from, end, [](absl::string_view each) { return each.empty() || is_timing(each); });
}

/// The times in a cue's text would be wrong once it has been moved.
std::string without_times(std::string_view text, cue_list& list) {
  std::string out;
  bool in_time = false;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const bool starts =
        text[at] == '<' && at + 3 < text.size() && absl::ascii_isdigit(text[at + 1]) &&
        text.substr(std::min(text.find_first_not_of("0123456789:.", at + 1), text.size())).starts_with('>');
    if (starts) {
      list.left_out.insert("the timing of single words in subtitles");
    } else if (!in_time) {
      out += text[at];
    }
    in_time = (in_time || starts) && text[at] != '>';
  }
  return out;
}

std::string time_text(millis time_ms) {
  time_ms = std::max<millis>(time_ms, 0);
  return fmt::format("{:02}:{:02}:{:02}.{:03}", time_ms / 3'600'000, time_ms / 60'000 % 60,
                     time_ms / 1000 % 60, time_ms % 1000);
}

}  // namespace

cue_list read_webvtt(std::string_view text) {
  const std::string unix_text = absl::StrReplaceAll({text.data(), text.size()}, {{"\r\n", "\n"}});
  const std::vector<absl::string_view> lines = absl::StrSplit(unix_text, absl::ByAnyChar("\r\n"));
  cue_list list;
  millis offset_ms = 0;
  for (auto next = lines.begin(); next != lines.end();) {
    absl::string_view line = absl::StripAsciiWhitespace(*next++);
    if (absl::ConsumePrefix(&line, "X-TIMESTAMP-MAP=")) {
      offset_ms = read_offset(line);
    } else if (line == "STYLE" || line == "REGION") {
      list.left_out.insert("the style sheets and regions of subtitles");
    } else if (line == "NOTE" || absl::StartsWith(line, "NOTE ")) {
      next = end_of_block(next, lines.end());
    } else if (is_timing(line)) {
      const halves ends = absl::StrSplit(line, absl::MaxSplits("-->", 1));
      const halves rest =
          absl::StrSplit(absl::StripAsciiWhitespace(ends.second), absl::MaxSplits(absl::ByAnyChar(" \t"), 1));
      const auto end = end_of_block(next, lines.end());
      const time_span when{read_time(ends.first) + offset_ms, read_time(rest.first) + offset_ms};
      if (when.end_ms <= when.start_ms && next != end) {
        list.left_out.insert("subtitles that end before they show");
      }
      list.add(when, without_times(absl::StrJoin(next, end, "\n"), list), std::string(rest.second));
      next = end;
    } else {
      require(!absl::StrContains(line, "->") || !absl::ascii_isdigit(line.front()) ||
                  !absl::StrContains(line, ':'),
              "a cue's times lack --> between them");
    }
  }
  return list;
}

std::string write_webvtt(std::span<const model::cue> cues) {
  // If MPEGTS were the video's first timestamp, hls.js would count from the latest discontinuity.
  std::string text = "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.001,MPEGTS:90\n\n";
  for (const model::cue& cue : cues) {
    text += fmt::format("{} --> {}{}{}\n{}\n\n", time_text(cue.start_ms()), time_text(cue.end_ms()),
                        cue.settings().empty() ? "" : " ", cue.settings(), cue.text());
  }
  return text;
}

}  // namespace touchline::media
