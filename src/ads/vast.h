// Reads an ad server's answer (IAB VAST 2 to 4.3), as far as linear ads need.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ads/ads.pb.h"

namespace touchline::ads {

struct vast_ad {
  std::vector<std::string> ids;  // by which its creative may have been uploaded, the most exact first
  std::vector<std::string> categories;
  std::vector<beacon> beacons;  // an impression counts as the start
  bool in_pod = false;
  // Of a wrapper, which sends the reader on to another server.
  std::string wrapped_url;
  std::vector<std::string> blocked_categories;
  bool allows_several = false;
  bool allows_wrappers = true;
};

/// The pod in its order, and then the spares. Nothing if it is not VAST.
std::optional<std::vector<vast_ad>> read_vast(std::string_view text);

}  // namespace touchline::ads
