#include "edge/delivery/reset_tolerance.h"

#include <algorithm>

namespace touchline::edge {

reset_tolerance reset_tolerance_of(const http::request& request) {
  const std::string_view agent = request.header("User-Agent");
  const auto is_one_of = [agent](std::initializer_list<std::string_view> names) {
    return std::ranges::any_of(
        names, [agent](std::string_view name) { return agent.find(name) != std::string_view::npos; });
  };
  // mpv and Chromium's own <video> ask for a range. Scripts ask for a segment whole.
  if (!request.header("Range").empty() || is_one_of({"Lavf/", "LibVLC"})) {
    return reset_tolerance::never;
  }
  if (is_one_of({"GStreamer", "AppleCoreMedia", "ExoPlayer", "AndroidXMedia3", "Dalvik"})) {
    return reset_tolerance::before_first_byte;
  }
  return reset_tolerance::always;
}

}  // namespace touchline::edge
