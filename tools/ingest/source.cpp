#include "ingest/source.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "media/language.h"

namespace touchline::ingest {
namespace {

constexpr std::size_t max_tag_bytes = 35;

}  // namespace

bool is_language_tag(std::string_view text) {
  return text.size() >= 2 && text.size() <= max_tag_bytes &&
         std::ranges::all_of(text,
                             [](unsigned char each) { return absl::ascii_isalnum(each) || each == '-'; });
}

std::string stated_language(std::string_view tag) {
  return std::string(is_language_tag(tag) && tag != "und" ? tag : "");
}

std::vector<std::optional<std::size_t>> match_commentaries(const std::vector<std::string>& commentaries,
                                                           const std::vector<std::string>& streams) {
  std::vector<std::optional<std::size_t>> matches(streams.size());
  std::vector<bool> filled(commentaries.size());
  for (const bool by_language : {true, false}) {
    for (std::size_t stream = 0; stream < streams.size(); ++stream) {
      const std::string has = media::canonical_language(streams[stream]);
      for (std::size_t index = 0; index < commentaries.size() && !matches[stream]; ++index) {
        const std::string wants = media::canonical_language(commentaries[index]);
        if (!filled[index] && (by_language ? !has.empty() && has == wants : has.empty() || wants.empty())) {
          matches[stream] = index;
          filled[index] = true;
        }
      }
    }
  }
  return matches;
}

std::vector<std::string> commentaries_after(const wanted_commentaries& wanted,
                                            std::vector<std::string> first) {
  first.resize(wanted ? wanted->size() : first.size());
  return first;
}

}  // namespace touchline::ingest
