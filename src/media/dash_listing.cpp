#include "media/dash_listing.h"

#include <algorithm>
#include <array>

#include "media/language.h"
#include "media/xml.h"
#include "model/tracks.h"

namespace touchline::media {
namespace {

constexpr std::string_view transfer_scheme = "urn:mpeg:mpegB:cicp:TransferCharacteristics";
/// The essential properties that are carried, or that concern only how the encoder's own files are fetched.
constexpr auto understood_schemes = std::to_array<std::string_view>(
    {transfer_scheme, "urn:mpeg:mpegB:cicp:ColourPrimaries", "urn:mpeg:mpegB:cicp:MatrixCoefficients",
     "urn:mpeg:mpegB:cicp:VideoFullRangeFlag", "urn:dvb:dash:lowlatency:critical:2019",
     "urn:mpeg:dash:urlparam:2014", "urn:mpeg:dash:urlparam:2016"});

struct descriptor {
  std::string scheme;
  std::string value;
};

std::vector<descriptor> descriptors(xmlNode* representation, std::initializer_list<const char*> names) {
  std::vector<descriptor> found;
  for (xmlNode* owner : {representation->parent, representation}) {
    for (const char* name : names) {
      for (const xmlNode* each : xml::children(owner, name)) {
        found.push_back({xml::attribute(each, "schemeIdUri"), xml::attribute(each, "value")});
      }
    }
  }
  return found;
}

std::string inherited(const xmlNode* representation, const char* name) {
  std::string own = xml::attribute(representation, name);
  return own.empty() ? xml::attribute(representation->parent, name) : own;
}

/// Such as "video" or "image".
std::string content_type(const xmlNode* representation) {
  const std::string stated = inherited(representation, "contentType");
  const std::string mime_type = inherited(representation, "mimeType");
  const std::string codecs = inherited(representation, "codecs");
  if (codecs == "wvtt" || codecs.starts_with("stpp") || mime_type == "application/ttml+xml") {
    return "text";
  }
  return stated.empty() ? mime_type.substr(0, mime_type.find('/')) : stated;
}

void add_roles(model::track& track, xmlNode* representation) {
  const bool is_text = track.kind() == model::subtitle_track;
  for (const auto& [scheme, value] : descriptors(representation, {"Role", "Accessibility"})) {
    if (scheme == "urn:mpeg:dash:role:2011") {
      add_role(track, is_text && value == "subtitle" ? model::main_role : role_named(value));
      track.set_preferred(track.preferred() || role_named(value) == model::main_role);
    } else if (scheme == "urn:tva:metadata:cs:AudioPurposeCS:2007" && (value == "1" || value == "2")) {
      const model::track_role for_hard_of_hearing =
          is_text ? model::caption_role : model::intelligibility_role;
      add_role(track, value == "1" ? model::description_role : for_hard_of_hearing);
    }
  }
  if (model::is_video(track) && track.preferred()) {
    track.set_role(model::main_role);  // whatever else it shows
  }
}

const char* cause_to_leave_out(xmlNode* representation) {
  if (content_type(representation) == "image") {
    return "thumbnails";
  }
  for (const descriptor& each : descriptors(representation, {"EssentialProperty"})) {
    if (std::ranges::count(understood_schemes, each.scheme) == 0) {
      return "tracks with an unknown EssentialProperty";
    }
  }
  return inherited(representation, "dependencyId").empty() ? "" : "tracks that play only with another";
}

}  // namespace

track_listing read_listing(xmlNode* representation) {
  track_listing listed{.left_out_as = cause_to_leave_out(representation)};
  model::track& track = listed.track;
  track.set_kind(content_type(representation) == "video" ? model::video_track : model::audio_track);
  track.set_kind(content_type(representation) == "text" ? model::subtitle_track : track.kind());
  track.set_language(canonical_language(inherited(representation, "lang")));
  track.set_stated_peak_bits_per_s(
      std::min<std::uint64_t>(xml::number_attribute(representation, "bandwidth", 0), UINT32_MAX));
  add_roles(track, representation);
  if (!model::is_video(track)) {
    track.set_name(quotable(xml::content(xml::last_child(representation->parent, "Label"))));
  }
  for (const auto& [scheme, value] :
       descriptors(representation, {"EssentialProperty", "SupplementalProperty"})) {
    if (scheme == transfer_scheme && (value == "16" || value == "18")) {
      track.set_range(value == "16" ? model::pq_range : model::hlg_range);
    } else if (scheme == "http://dashif.org/guidelines/trickmode") {
      listed.left_out_as = "trick-play tracks";
    }
  }
  for (const auto& [scheme, value] : descriptors(representation, {"Viewpoint", "FramePacking"})) {
    listed.viewpoint = scheme + value;
  }
  return listed;
}

}  // namespace touchline::media
