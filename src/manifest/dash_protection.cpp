#include "manifest/dash_protection.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "media/cenc/drm_systems.h"
#include "media/hls_attributes.h"
#include "model/key_schedule.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::manifest {
namespace {

namespace cenc = media::cenc;

/// DASH-IF's own name for Clear Key. A player makes its request from the default key's id.
constexpr std::string_view dash_clear_key = "e2719d58-a985-b3c9-781a-b030af78d30e";

std::string scheme(std::string_view key_id) {
  return fmt::format(
      "<ContentProtection schemeIdUri=\"urn:mpeg:dash:mp4protection:2011\" value=\"cbcs\"{}/>\n",
      key_id.empty() ? "" : fmt::format(" cenc:default_KID=\"{}\"", cenc::to_uuid(key_id)));
}

std::string system(std::string_view uuid, std::string_view content) {
  return fmt::format("<ContentProtection schemeIdUri=\"urn:uuid:{}\"{}>{}</ContentProtection>\n", uuid,
                     uuid == dash_clear_key ? " value=\"ClearKey1.0\"" : "", content);
}

std::string element(std::string_view name, const std::string& bytes) {
  return bytes.empty() ? "" : fmt::format("<{0}>{1}</{0}>", name, absl::Base64Escape(bytes));
}

/// A tag's data is a `pssh` box for Widevine, and PlayReady's own object for that.
std::string system_of_tag(std::string_view attributes) {
  const std::string tag = fmt::format("#EXT-X-KEY:{}", attributes);
  const auto* known = std::ranges::find(cenc::drm_systems, media::attribute_of(tag, "KEYFORMAT"),
                                        &cenc::drm_system::key_format);
  if (known == cenc::drm_systems.end()) {
    return "";
  }
  const std::string uri = media::attribute_of(tag, "URI");
  const bool is_widevine = known->name == cenc::widevine.name;
  std::string data;
  if (uri.starts_with("data:") && (is_widevine || known->name == cenc::playready.name)) {
    absl::Base64Unescape(uri.substr(uri.find(',') + 1), &data);
  }
  return system(known->uuid, element(is_widevine ? "cenc:pssh" : "mspr:pro", data));
}

/// It cannot take a Clear Key request from a segment. It passes on the content of any element of this name,
/// and Shaka passes over one that is in another namespace. A long list is played from its start.
std::string request_for_dash_js(std::span<const listed_segment> listed) {
  std::vector<std::string> ids;
  for (std::string_view id; const listed_segment& each : listed) {
    if (each.key != nullptr && std::exchange(id, each.key->id()) != each.key->id() &&
        ids.size() < model::max_keys_in_licence) {
      ids.push_back(util::to_base64url(id));
    }
  }
  return element("touchline:pssh", util::dump({{"kids", ids}}));
}

}  // namespace

std::string content_protection(const model::catalogue& choices, std::span<const listed_segment> listed) {
  const listed_segment& newest = listed.back();
  if (newest.key == nullptr) {
    std::string text = newest.key_tags.empty() ? "" : scheme("");
    for (const std::string_view attributes : newest.key_tags) {
      text += system_of_tag(attributes);
    }
    return text;
  }
  const bool rotates = choices.protection().rotate_s() != 0;
  std::string text = scheme(rotates ? "" : newest.key->id());
  if (model::makes_own_keys(choices)) {
    return text + system(dash_clear_key, (rotates ? request_for_dash_js(listed) : "") + licence_mark);
  }
  for (const model::drm_signal& signal : newest.key->signals()) {
    text += system(cenc::to_uuid(signal.system_id()), element("cenc:pssh", rotates ? "" : signal.pssh()));
  }
  return text;
}

}  // namespace touchline::manifest
