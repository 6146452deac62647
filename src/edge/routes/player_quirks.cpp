#include "edge/routes/player_quirks.h"

#include <algorithm>
#include <array>

#include "http/shared_text.h"

namespace touchline::edge {
namespace {

using enum reset_tolerance;

struct native_player {
  std::string_view product;  // anywhere in User-Agent
  player_quirks quirks;
};

constexpr player_quirks mpv{
    .keeps_init = true, .counts_segments = true, .takes_one_url = true, .survives_reset = never};
constexpr player_quirks of_a_device{.survives_reset = before_first_byte};

constexpr auto native_players = std::to_array<native_player>({
    {"Lavf/",
     {.keeps_init = true,
      .reads_default_from_init = true,
      .counts_segments = true,
      .takes_one_url = true,
      .survives_reset = never}},
    {"libmpv", mpv},
    {"mpv ", mpv},
    {"VLC/", {.takes_one_url = true, .needs_full_list = true, .survives_reset = never}},
    {"GStreamer", {.takes_one_url = true, .survives_reset = before_first_byte}},
    {"AppleCoreMedia", of_a_device},
    {"ExoPlayer", of_a_device},
    {"AndroidXMedia3", of_a_device},
    {"Dalvik", of_a_device},
});

/// An app may give its player any name, but the engine under it still sends headers of its own.
player_quirks of_unnamed(const http::request& request) {
  // GStreamer asks for a radio's titles too, but says nothing of what it accepts.
  if (!request.header("Icy-MetaData").empty() && request.header("Accept") == "*/*") {
    return mpv;
  }
  return request.header("X-Playback-Session-Id").empty() ? player_quirks{} : of_a_device;
}

}  // namespace

player_quirks quirks_of(const http::request& request) {
  const std::string_view agent = request.header("User-Agent");
  const auto names = [agent](std::string_view product) {
    return agent.find(product) != std::string_view::npos;
  };
  const auto* const known = std::ranges::find_if(native_players, names, &native_player::product);
  player_quirks quirks = known != native_players.end() ? known->quirks : of_unnamed(request);
  // Scripts ask for playlists and segments whole. A browser's own <video> asks for a range.
  const bool asks_for_range = !request.header("Range").empty();
  if (asks_for_range) {
    quirks.survives_reset = never;
  }
  if (agent.starts_with("Mozilla/")) {
    const bool from_page = !request.header("Origin").empty() || !request.header("Referer").empty();
    quirks.takes_one_url |= asks_for_range && names("Chrome/");
    quirks.in_browser = true;
    quirks.in_page = from_page && !asks_for_range;
  }
  quirks.needs_clear_key = request.parameter("keys") == "clearkey";
  quirks.accepts_gzip = http::accepts_gzip(request);
  // Every browser on iOS is WebKit, and names neither Chrome nor Android.
  quirks.decrypts_every_slice =
      names("AppleCoreMedia") || (names("AppleWebKit/") && names("Mac OS X") && !names("Chrome/"));
  return quirks;
}

}  // namespace touchline::edge
