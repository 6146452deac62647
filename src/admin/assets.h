// The pages and scripts of web/, and hls.js, built into the program so that it needs no other file.
#pragma once

#include <optional>
#include <string_view>

namespace touchline::admin {

struct asset {
  std::string_view bytes;
  std::string_view content_type;
};

/// `name` is what follows /ui/ in a URL: "watch.html", "hls.min.js".
std::optional<asset> find_asset(std::string_view name);

}  // namespace touchline::admin
