#include "manifest/targets.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "model/tracks.h"

namespace touchline::manifest {
namespace {

/// Room for an encoder that misses two key frames.
constexpr millis late_cut_allowance_ms = 2 * segment_period_ms;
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

std::uint32_t choose_target_duration_s(const model::catalogue& choices, millis first_duration_ms,
                                       bool variable, std::uint32_t stated_s) {
  const std::uint32_t limit_s = choices.max_segment_s() != 0 ? choices.max_segment_s() : stated_s;
  const millis allowance_ms = variable && limit_s == 0 ? late_cut_allowance_ms : 0;
  const millis longest_ms = std::max(first_duration_ms, segment_period_ms) + allowance_ms;
  return std::max(limit_s, static_cast<std::uint32_t>((longest_ms + 500) / 1000));
}

std::uint32_t target_duration_s(const feed::match& match) {
  const model::seal& newest = match.newest_seal();
  return newest.target_duration_s() != 0
             ? newest.target_duration_s()
             : choose_target_duration_s(match.info.choices(), newest.duration_ms(),
                                        !newest.init_hash().empty());
}

millis usual_segment_ms(const feed::match& match) {
  millis longest_ms = match.seals.empty() ? segment_period_ms : 1;
  for (const auto& held : match.seals | std::views::reverse | std::views::take(3)) {
    longest_ms = std::max<millis>(longest_ms, held->sealed.duration_ms());
  }
  return longest_ms;
}

bool is_low_latency(const feed::match& match) {
  const model::seal& newest = match.newest_seal();
  // Real video fixes the part target, unless its encoder asks for whole playlists. Stand-in bytes never do.
  const bool is_stand_in = std::cmp_equal(newest.media_time(), newest.time_ms());
  return (newest.part_target_ms() != 0 || is_stand_in) && !newest.parts().empty() &&
         !newest.init_hash().empty() && parts_fit_target(newest) &&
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

}  // namespace touchline::manifest
