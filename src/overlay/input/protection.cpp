#include "overlay/input/protection.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "media/cenc/drm_systems.h"
#include "overlay/input/labels.h"

namespace touchline::overlay {
namespace {

using util::json;

constexpr std::uint32_t max_rotate_s = 86'400;

/// Keys come back in the clear, so they must not cross a network without TLS. A password in the URL would be
/// stored with the match.
bool is_key_service(const std::string& url) {
  static const std::regex allowed(
      R"((https://[^/?#@]+|http://(localhost|127(\.\d{1,3}){3}|\[::1\])(:\d+)?)([/?].*)?)");
  return is_link(url) && std::regex_match(url, allowed);
}

constexpr text_rule key_service_rule{is_key_service,
                                     "an https URL with no password in it, or an http URL on 127.0.0.1"};

std::string read_systems(const json& given, model::protection& out) {
  const json listed = given.value("drm_systems", json());
  for (const media::cenc::drm_system& system : media::cenc::drm_systems) {
    if (listed.is_array() && std::ranges::count(listed, json(system.name)) > 0) {
      out.add_drm_systems(std::string(system.name));
    }
  }
  return listed.is_null() || (!out.drm_systems().empty() && std::ssize(listed) == out.drm_systems_size())
             ? ""
             : R"("drm_systems" must list one or more of "widevine", "playready", "fairplay" and "clearkey", each once)";
}

}  // namespace

std::string read_protection(const json& catalogue, model::catalogue& out) {
  const json given = catalogue.value("protection", json());
  if (given.is_null()) {
    return {};
  }
  if (std::string unknown = check_keys(given, R"("protection")",
                                       {"scheme", "rotate_s", "cpix_url", "drm_systems", "content_id"});
      !unknown.empty()) {
    return unknown;
  }
  if (given.value("scheme", json()) != "cbcs") {
    return R"("protection" needs "scheme": "cbcs", which is the only one)";
  }
  std::uint32_t rotate_s = 0;
  model::protection& protection = *out.mutable_protection();
  std::string error =
      first_error({read_count(given, "rotate_s", "seconds", max_rotate_s, rotate_s),
                   read_text(given, "cpix_url", key_service_rule, *protection.mutable_cpix_url()),
                   read_text(given, "content_id", name_rule, *protection.mutable_content_id()),
                   read_systems(given, protection)});
  protection.set_rotate_s(rotate_s);
  if (error.empty() && protection.cpix_url().empty() &&
      (!protection.drm_systems().empty() || !protection.content_id().empty())) {
    return R"("drm_systems" and "content_id" are for a key service, so give its "cpix_url" too)";
  }
  return error;
}

json protection_json(const model::protection& protection) {
  json object = {{"scheme", "cbcs"}};
  if (protection.rotate_s() != 0) {
    object["rotate_s"] = protection.rotate_s();
  }
  return object;
}

}  // namespace touchline::overlay
