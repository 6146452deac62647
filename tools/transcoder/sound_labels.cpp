#include "transcoder/sound_labels.h"

#include <array>

#include "media/track_listing.h"

namespace touchline::ingest {
namespace {

constexpr auto roles = std::to_array<std::pair<int, model::track_role>>(
    {{AV_DISPOSITION_VISUAL_IMPAIRED | AV_DISPOSITION_DESCRIPTIONS, model::description_role},
     {AV_DISPOSITION_HEARING_IMPAIRED, model::intelligibility_role},
     {AV_DISPOSITION_COMMENT, model::commentary_role},
     {AV_DISPOSITION_DUB, model::dub_role},
     {AV_DISPOSITION_CLEAN_EFFECTS, model::alternate_role}});

}  // namespace

sound_label label_of(const AVStream& stream) {
  model::track track;
  for (const auto& [disposition, role] : roles) {
    if ((stream.disposition & disposition) != 0) {
      media::add_role(track, role);
    }
  }
  if (const AVDictionaryEntry* role = av_dict_get(stream.metadata, "role", nullptr, 0)) {
    media::add_role(track, media::role_named(role->value));
  }
  const AVDictionaryEntry* language = av_dict_get(stream.metadata, "language", nullptr, 0);
  return {language != nullptr ? stated_language(language->value) : "", track.role()};
}

void set_role(AVStream& stream, const model::track& listed) {
  av_dict_set(&stream.metadata, "role", std::string(media::dash_role_of(listed)).c_str(), 0);
}

}  // namespace touchline::ingest
