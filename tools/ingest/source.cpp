#include "ingest/source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>
#include <stdexcept>

#include "util/json.h"

namespace touchline::ingest {
namespace {

constexpr std::size_t max_tag_bytes = 35;

/// "30000/1001" or "64:45". Nothing for what ffprobe does not know.
std::optional<std::pair<int, int>> parse_ratio(const std::string& text) {
  const std::pair<std::string, std::string> terms = absl::StrSplit(text, absl::ByAnyChar("/:"));
  int above = 0;
  int below = 0;
  const bool known = absl::SimpleAtoi(terms.first, &above) && absl::SimpleAtoi(terms.second, &below) &&
                     above > 0 && below > 0;
  return known ? std::optional(std::pair(above, below)) : std::nullopt;
}

void read_video(const util::json& stream, source_info& source) {
  const auto [wide, high] = parse_ratio(stream.value("sample_aspect_ratio", "")).value_or(std::pair(1, 1));
  source.width = stream.value("width", 0.0) * wide / high;
  source.height = stream.value("height", 0);
  if (const auto rate = parse_ratio(stream.value("r_frame_rate", ""))) {
    source.rate = {rate->first, rate->second};
  }
}

}  // namespace

std::vector<std::string> probe_command() {
  return absl::StrSplit(
      "ffprobe -v quiet -f nut -of json -show_entries "
      "stream=codec_type,width,height,sample_aspect_ratio,r_frame_rate:stream_tags=language",
      ' ');
}

source_info parse_probe(std::string_view output) {
  const util::json report = util::parse_json(output).value_or(util::json::object());
  source_info source;
  for (const util::json& stream : report.value("streams", util::json::array())) {
    if (stream.value("codec_type", "") == "video") {
      read_video(stream, source);
    } else {
      const std::string language = stream.value("tags", util::json::object()).value("language", "");
      source.languages.push_back(is_language_tag(language) && language != "und" ? language : "");
    }
  }
  if (source.width < 2 || source.height < 2) {
    throw std::runtime_error("the input has no picture");
  }
  return source;
}

bool is_language_tag(std::string_view text) {
  return text.size() >= 2 && text.size() <= max_tag_bytes &&
         std::ranges::all_of(text,
                             [](unsigned char each) { return absl::ascii_isalnum(each) || each == '-'; });
}

}  // namespace touchline::ingest
