#include "overlay/hls/part_tags.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/tracks.h"

namespace touchline::overlay {
namespace {

/// A player at the live edge is three parts behind it, and starts at a segment's first.
constexpr segment_number segments_with_parts = 3;
/// One frame of AAC, by which a part's sound can outlast its picture.
constexpr millis sound_frame_ms = 24;

/// Of any track.
millis longest_part_ms(const model::seal& sealed) {
  std::int64_t longest_us = 0;
  for (const model::part& part : sealed.parts()) {
    for (track_id id = 0; model::has_track(sealed, id); ++id) {
      longest_us = std::max(longest_us, model::duration_us(part, model::id_in_multiplex(sealed, id)));
    }
  }
  return (longest_us + 999) / 1000;
}

}  // namespace

std::string listed_track::parameter(char separator) const {
  return served == wanted ? "" : fmt::format("{}rendition={}", separator, served);
}

bool is_low_latency(const feed::match& match) {
  const model::seal& newest = match.newest_seal();
  return !newest.parts().empty() && !newest.init_hash().empty() && parts_fit_target(newest) &&
         (match.open_parts() == 0 || parts_fit_target(match.open->sealed));
}

std::uint32_t choose_part_target_ms(const model::seal& sealed) {
  millis target_ms = longest_part_ms(sealed);
  for (const model::part& part : sealed.parts()) {
    // Room for an encoder that cuts a frame late, while its usual parts stay over the 85% that HLS asks for.
    const millis usual_ms = part.duration_ms();
    target_ms = std::max(target_ms, usual_ms + std::max(usual_ms / 10, sound_frame_ms));
  }
  return static_cast<std::uint32_t>(target_ms);
}

bool parts_fit_target(const model::seal& sealed) {
  return sealed.part_target_ms() == 0 || longest_part_ms(sealed) <= sealed.part_target_ms();
}

millis part_target_ms(const feed::match& match) {
  const model::seal& newest = match.newest_seal();
  return newest.part_target_ms() != 0 ? newest.part_target_ms() : choose_part_target_ms(newest);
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

}  // namespace touchline::overlay
