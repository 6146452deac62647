#include "ads/ad_urls.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <libxml/uri.h>

#include <algorithm>
#include <memory>

#include "http/http_client.h"
#include "util/bytes.h"

namespace touchline::ads {

std::string host_of(std::string_view url) {
  const std::string origin = http::split_url(url).origin;
  std::string host = absl::AsciiStrToLower(origin.substr(origin.rfind('/') + 1));
  return host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_:[]") == std::string::npos ? host
                                                                                                   : "";
}

bool may_fetch(const model::ad_server& server, std::string_view url) {
  const std::string host = host_of(url);
  return std::any_of(server.hosts().begin(), server.hosts().end(), [&host](std::string_view allowed) {
    return allowed.starts_with("*.") ? host.ends_with(allowed.substr(1)) &&
                                           host.find_first_of(":[]") > host.size() + 1 - allowed.size()
                                     : host == allowed;
  });
}

std::string with_macros(std::string_view url, const macro_values& values) {
  const std::string filled = absl::StrReplaceAll(
      {url.data(), url.size()},
      {{"[SESSION]", values.session},
       {"[COUNTRY]", values.country},
       {"[LANGUAGE]", values.language},
       {"[BREAK]", std::to_string(values.break_number)},
       {"[CACHEBUSTING]", fmt::format("{:08}", util::random_u64() % 100'000'000)},
       {"[TIMESTAMP]", absl::FormatTime("%Y-%m-%dT%H%%3A%M%%3A%E3SZ", absl::FromUnixMillis(values.now_ms),
                                        absl::UTCTimeZone())}});
  std::string escaped;
  for (const unsigned char letter : filled) {
    escaped += absl::ascii_isgraph(letter) ? std::string(1, static_cast<char>(letter))
                                           : fmt::format("%{:02X}", letter);
  }
  return escaped;
}

// An absolute one may hold brackets and bars, which ad servers use and libxml2 refuses.
std::string resolve_url(const std::string& base, const std::string& reference) {
  if (!host_of(reference).empty()) {
    return reference;
  }
  const std::string folder = base.substr(0, base.find('?'));
  const std::unique_ptr<xmlChar, xmlFreeFunc> whole(
      xmlBuildURI(reinterpret_cast<const xmlChar*>(reference.c_str()),
                  reinterpret_cast<const xmlChar*>(folder.c_str())),
      xmlFree);
  return whole ? reinterpret_cast<const char*>(whole.get()) : "";
}

}  // namespace touchline::ads
