// Reads an ad server's answer (IAB VAST 2 to 4.3), as far as linear ads need.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ads/ads.pb.h"

namespace touchline::ads {

/// Why an ad is not played, as VAST numbers it for the [ERRORCODE] macro.
enum class vast_error : std::uint16_t {
  none = 0,
  not_xml = 100,
  not_playable = 200,
  not_linear = 201,
  too_long = 202,
  blocked_category = 205,
  wrapper_failed = 300,
  wrapper_unanswered = 301,
  too_many_wrappers = 302,
  no_ad = 303,
  too_late = 304,
  file_not_found = 401,
  not_interactive = 409,  // the ad is played all the same
  companion_required = 602,
  other = 900,
};

struct vast_ad {
  std::vector<std::string> ids;  // by which its creative may have been uploaded, the most exact first
  std::vector<std::string> categories;
  decided_ads::ad listed;               // all but its creative, which the catalogue gives
  vast_error fault = vast_error::none;  // that the document itself shows
  // Of a wrapper, which sends the reader on to another server.
  std::string wrapped_url;
  std::vector<std::string> blocked_categories;
  bool allows_several = false;
  bool allows_wrappers = true;
};

struct vast_document {
  std::vector<vast_ad> ads;  // the pod in its order, and then the spares
  decided_ads::ad no_ad;     // its beacons are for an answer that has none
};

/// Nothing if it is not VAST.
std::optional<vast_document> read_vast(std::string_view text);

}  // namespace touchline::ads
