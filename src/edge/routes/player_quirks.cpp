#include "edge/routes/player_quirks.h"

namespace touchline::edge {

player_quirks quirks_of(const http::request& request) {
  const std::string_view agent = request.header("User-Agent");
  const auto names = [agent](std::string_view product) {
    return agent.find(product) != std::string_view::npos;
  };
  if (agent.starts_with("Mozilla/")) {
    const bool from_media_element = !request.header("Range").empty();  // scripts ask for a playlist whole
    const bool from_page = !request.header("Origin").empty() || !request.header("Referer").empty();
    return {.takes_one_url = from_media_element && names("Chrome/"),
            .in_browser = true,
            .in_page = from_page && !from_media_element};
  }
  const bool is_ffmpeg = agent.starts_with("Lavf/");
  const bool on_libavformat = is_ffmpeg || agent.starts_with("libmpv") || agent.starts_with("mpv ");
  return {.keeps_init = on_libavformat,
          .reads_default_from_init = is_ffmpeg,
          .takes_one_url = on_libavformat || names("VLC/") || agent.starts_with("GStreamer")};
}

}  // namespace touchline::edge
