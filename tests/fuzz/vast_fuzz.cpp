// No answer of an ad server leads to a host that is not allowed, or breaks out of a request's line.
#include <absl/strings/match.h>

#include "ads/ad_client.h"
#include "harness.h"
#include "http/http_client.h"

void fuzz_one(std::string_view input) {
  namespace ads = touchline::ads;
  touchline::model::ad_server server;
  server.add_hosts("*.example.com");
  const auto check = [&server](const std::string& written) {
    const std::string url =
        ads::resolve_url("https://ads.example.com/vast?a=[B]", ads::with_macros(written, {}));
    require(url.find_first_of(" \r\n") == std::string::npos);
    require(!ads::may_fetch(server, url) ||
            absl::EndsWithIgnoreCase(touchline::http::split_url(url).origin, ".example.com"));
  };
  const ads::vast_document document = ads::read_vast(input).value_or(ads::vast_document());
  for (const ads::vast_ad& ad : document.ads) {
    check(ad.wrapped_url);
    for (const ads::beacon& each : ad.listed.beacons()) {
      check(each.url());
    }
  }
}
