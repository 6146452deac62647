#include "manifest/part_tags.h"

#include <fmt/format.h>

#include <algorithm>

#include "manifest/targets.h"
#include "model/tracks.h"

namespace touchline::manifest {
namespace {

/// A player at the live edge is three parts behind it, and starts at a segment's first.
constexpr segment_number segments_with_parts = 3;

}  // namespace

std::string listed_track::parameter(char separator) const {
  return served == wanted ? "" : fmt::format("{}rendition={}", separator, served);
}

void append_parts(std::string& text, const feed::match& match, const model::seal& sealed,
                  listed_track track) {
  if (sealed.number() + segments_with_parts < match.next() || !parts_fit_target(sealed)) {
    return;
  }
  for (int index = 0; index < sealed.parts_size(); ++index) {
    // Shaka adds these up, and drops a part that is a millisecond from where it expects it.
    const std::int64_t length_us =
        model::duration_us(sealed.parts(index), model::id_in_multiplex(sealed, track.served));
    // Any part of sound could be called independent, but hls.js stalls if it starts a commentary in
    // mid-segment.
    fmt::format_to(std::back_inserter(text), "#EXT-X-PART:DURATION={:.{}f},URI=\"{}.m4s?part={}{}\"{}{}\n",
                   static_cast<double>(length_us) / 1e6, length_us % 1000 == 0 ? 3 : 6, sealed.number(),
                   index, track.parameter('&'), index == 0 ? ",INDEPENDENT=YES" : "",
                   model::is_gap(sealed, track.served, index + 1) ? ",GAP=YES" : "");
  }
}

void append_preload_hint(std::string& text, const feed::match& match, listed_track track) {
  fmt::format_to(std::back_inserter(text), "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{}.m4s?part={}{}\"\n",
                 match.next(), match.open_parts(), track.parameter('&'));
}

void append_rendition_reports(std::string& text, const feed::match& match, track_id own) {
  const model::seal& latest = match.open_parts() > 0 ? match.open->sealed : match.newest_seal();
  for (track_id id = 0; std::cmp_less(id, latest.tracks_size()); ++id) {
    if (id != own && !latest.tracks(id).absent()) {
      fmt::format_to(std::back_inserter(text),
                     "#EXT-X-RENDITION-REPORT:URI=\"{}{}live.m3u8\",LAST-MSN={},LAST-PART={}\n",
                     own == 0 ? "" : "../../", id == 0 ? "" : fmt::format("tracks/{}/", id), latest.number(),
                     latest.parts_size() - 1);
    }
  }
}

bool lists_part(const feed::match& match, std::uint64_t number, std::uint64_t index) {
  if (number >= match.next()) {
    return number == match.next() && std::cmp_less(index, match.open_parts());
  }
  return number + 1 < match.next() || !is_low_latency(match) || match.open_parts() > 0 ||
         std::cmp_less(index, match.newest_seal().parts_size());
}

}  // namespace touchline::manifest
