#include "ads/ad_urls.h"

#include <absl/strings/ascii.h>
#include <libxml/uri.h>

#include <algorithm>
#include <memory>

#include "http/http_client.h"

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

// Ad servers use brackets and bars, which libxml2 refuses. So it gets only a relative URL's path, escaped.
std::string resolve_url(const std::string& base, const std::string& reference) {
  if (!host_of(reference).empty()) {
    return reference;
  }
  using xml_text = std::unique_ptr<xmlChar, xmlFreeFunc>;
  const auto path_of = [](const std::string& url) {
    const std::string path = url.substr(0, url.find('?'));
    return xml_text(xmlURIEscapeStr(reinterpret_cast<const xmlChar*>(path.c_str()),
                                    reinterpret_cast<const xmlChar*>("/:%;=&+$,#")),
                    xmlFree);
  };
  const auto [origin, target] = http::split_url(base);
  if (reference.starts_with("//")) {
    return origin.substr(0, origin.find('/')) + reference;
  }
  const xml_text whole(xmlBuildURI(path_of(reference).get(), path_of(target).get()), xmlFree);
  const std::string path = whole ? reinterpret_cast<const char*>(whole.get()) : "";
  return path.starts_with('/')
             ? origin + path + reference.substr(std::min(reference.find('?'), reference.size()))
             : reference;
}

}  // namespace touchline::ads
