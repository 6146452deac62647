#include "ingest/track_files.h"

#include <fmt/format.h>

#include "media/track_details.h"

namespace touchline::ingest {
namespace {

std::string name_of(const ladder& plan, std::size_t track) {
  return track < plan.rungs.size() ? fmt::format("v{}", track)
                                   : fmt::format("a{}", track - plan.rungs.size());
}

std::string init_name(const ladder& plan, std::size_t track) {
  return name_of(plan, track) + "_init.mp4";
}

std::string playlist_name(const ladder& plan, std::size_t track) {
  return name_of(plan, track) + ".m3u8";
}

}  // namespace

hls_file init_file(const ladder& plan, std::size_t track, std::string_view bytes) {
  std::vector<model::track_role> roles(plan.rungs.size(), model::main_role);
  for (const sound_label& each : plan.commentaries) {
    roles.push_back(each.role.value_or(model::main_role));
  }
  return {.name = init_name(plan, track),
          .bytes = media::with_roles(bytes, std::span(roles).subspan(track)),
          .headers =
              plan.in_parts()
                  ? fmt::format("Touchline-Tracks: separate\r\nTouchline-Languages: {}\r\n", plan.languages())
                  : ""};
}

std::string segment_name(const ladder& plan, std::size_t track, std::int64_t index) {
  return fmt::format("{}_{}.m4s", name_of(plan, track), index);
}

hls_file media_playlist(const ladder& plan, std::size_t track, std::int64_t index, bool ended) {
  return {playlist_name(plan, track),
          fmt::format("#EXTM3U\n#EXT-X-MAP:URI=\"{}\"\n#EXTINF:0,\n{}\n{}", init_name(plan, track),
                      segment_name(plan, track, index), ended ? "#EXT-X-ENDLIST\n" : "")};
}

hls_file master_playlist(const ladder& plan) {
  std::string text = "#EXTM3U\n";
  for (std::size_t index = 0; index < plan.commentaries.size(); ++index) {
    const std::string& language = plan.commentaries[index].language;
    text += fmt::format("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"commentary\",DEFAULT={},{}URI=\"{}\"\n",
                        index == 0 ? "YES" : "NO",
                        language.empty() ? "" : fmt::format("LANGUAGE=\"{}\",", language),
                        playlist_name(plan, plan.rungs.size() + index));
  }
  const bool has_sound = !plan.commentaries.empty();
  for (std::size_t track = 0; track < plan.rungs.size(); ++track) {
    // A tenth over the mean, as ffmpeg states it.
    const int bits_per_s = (plan.rungs[track].kbit_s + (has_sound ? commentary_kbit_s : 0)) * 1100;
    text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}{}\n{}\n", bits_per_s,
                        has_sound ? ",AUDIO=\"commentary\"" : "", playlist_name(plan, track));
  }
  return {"master.m3u8", text};
}

}  // namespace touchline::ingest
