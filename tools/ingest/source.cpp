#include "ingest/source.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "media/language.h"

namespace touchline::ingest {
namespace {

constexpr std::size_t max_tag_bytes = 35;

bool has_special_role(const sound_label& sound) {
  return sound.role.value_or(model::main_role) != model::main_role;
}

}  // namespace

bool is_language_tag(std::string_view text) {
  return text.size() >= 2 && text.size() <= max_tag_bytes &&
         std::ranges::all_of(text,
                             [](unsigned char each) { return absl::ascii_isalnum(each) || each == '-'; });
}

std::string stated_language(std::string_view tag) {
  return std::string(is_language_tag(tag) && tag != "und" ? tag : "");
}

bool may_fill(const sound_label& commentary, const sound_label& stream) {
  const std::string wants = media::canonical_language(commentary.language);
  const std::string has = media::canonical_language(stream.language);
  return (wants.empty() || has.empty() || wants == has) &&
         (!commentary.role || !has_special_role(stream) || commentary.role == stream.role);
}

std::vector<std::optional<std::size_t>> match_commentaries(const std::vector<sound_label>& commentaries,
                                                           const std::vector<sound_label>& streams) {
  std::vector<std::optional<std::size_t>> matches(streams.size());
  std::vector<bool> filled(commentaries.size());
  for (const auto& [by_language, by_role] :
       {std::pair(true, true), std::pair(true, false), std::pair(false, true), std::pair(false, false)}) {
    for (std::size_t stream = 0; stream < streams.size(); ++stream) {
      const sound_label& has = streams[stream];
      for (std::size_t index = 0; index < commentaries.size() && !matches[stream]; ++index) {
        const sound_label& wants = commentaries[index];
        if (!filled[index] && may_fill(wants, has) && (!by_role || wants.role == has.role) &&
            (!by_language || (!wants.language.empty() && !has.language.empty()))) {
          matches[stream] = index;
          filled[index] = true;
        }
      }
    }
  }
  return matches;
}

sound_label completed(sound_label label, const sound_label& more) {
  label.language = label.language.empty() ? more.language : label.language;
  label.role = has_special_role(label) || !more.role ? label.role : more.role;
  return label;
}

std::vector<sound_label> commentaries_after(const wanted_commentaries& wanted,
                                            std::vector<sound_label> first) {
  first.resize(wanted ? wanted->size() : first.size());
  return first;
}

}  // namespace touchline::ingest
