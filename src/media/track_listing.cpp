#include "media/track_listing.h"

#include <absl/strings/ascii.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "model/tracks.h"

namespace touchline::media {
namespace {

struct role_names {
  model::track_role role = model::main_role;
  std::string_view in_dash;
  std::string_view in_hls;
  std::string_view label;
};

/// From the plainest to the most particular. A role's first row says how it is written.
constexpr auto roles = std::to_array<role_names>(
    {{model::main_role, "main"},
     {model::alternate_role, "alternate"},
     {model::dub_role, "dub", "public.translation.dubbed"},
     {model::supplementary_role, "supplementary", "public.auxiliary-content", "supplementary"},
     {model::unknown_role, "", "public.auxiliary-content", "other"},
     {model::commentary_role, "commentary", "public.auxiliary-content", "commentary"},
     {model::caption_role, "caption", "public.accessibility.describes-music-and-sound", "SDH"},
     {model::caption_role, "subtitle"},
     {model::forced_role, "forced-subtitle", "", "forced"},
     {model::sign_role, "sign"},
     {model::intelligibility_role, "enhanced-audio-intelligibility",
      "public.accessibility.enhances-speech-intelligibility", "clear speech"},
     {model::description_role, "description", "public.accessibility.describes-video", "audio description"}});

const role_names* names_of(model::track_role role) {
  const auto* found = std::ranges::find(roles, role, &role_names::role);
  return found != roles.end() ? found : std::ranges::find(roles, model::unknown_role, &role_names::role);
}

const char* phrase_for_picture(model::track_role role) {
  switch (role) {
    case model::sign_role:
      return "video with sign language";
    case model::caption_role:
    case model::forced_role:
      return "video with burnt-in captions";
    default:
      return "other camera angles or versions of the picture";
  }
}

}  // namespace

void leave_out_other_pictures(const std::vector<track_listing*>& listed) {
  std::vector<track_listing*> pictures;
  std::ranges::copy_if(listed, std::back_inserter(pictures), [](const track_listing* each) {
    return model::is_video(each->track) && each->left_out_as.empty();
  });
  const auto shown = std::ranges::min_element(pictures, {}, [](const track_listing* each) {
    return std::pair(names_of(each->track.role()), !each->track.preferred());
  });
  for (track_listing* each : pictures) {
    if (each->track.role() != (*shown)->track.role() || each->viewpoint != (*shown)->viewpoint) {
      each->left_out_as = phrase_for_picture(each->track.role());
    }
  }
}

model::track_role role_named(std::string_view value) {
  const auto* found =
      std::ranges::find(roles, absl::AsciiStrToLower(std::string(value)), &role_names::in_dash);
  return found == roles.end() ? model::unknown_role : found->role;
}

std::optional<model::track_role> role_of_characteristic(std::string_view tag) {
  const auto* found = std::ranges::find(roles, tag, &role_names::in_hls);
  return found == roles.end() ? std::nullopt : std::optional(found->role);
}

std::string_view characteristic_of(model::track_role role) {
  return names_of(role)->in_hls;
}

std::string_view dash_role_of(const model::track& track) {
  if (track.kind() == model::subtitle_track && track.role() != model::caption_role &&
      track.role() != model::forced_role) {
    return "subtitle";
  }
  const std::string_view name = names_of(track.role())->in_dash;
  return name.empty() ? "supplementary" : name;
}

std::string_view label_of(model::track_role role) {
  return names_of(role)->label;
}

void add_role(model::track& track, model::track_role role) {
  track.set_role(std::max(names_of(track.role()), names_of(role))->role);
}

std::string quotable(std::string_view text) {
  constexpr std::int32_t max_characters = 64;
  icu::UnicodeString letters = icu::UnicodeString::fromUTF8(text);
  letters.truncate(letters.moveIndex32(0, max_characters));
  for (std::int32_t at = 0; at < letters.length(); ++at) {
    if (u_isISOControl(letters[at]) != 0 || u_isWhitespace(letters[at]) != 0) {
      letters.setCharAt(at, ' ');
    }
  }
  std::string clean;
  return letters.findAndReplace(u"\"", u"'").trim().toUTF8String(clean);
}

}  // namespace touchline::media
