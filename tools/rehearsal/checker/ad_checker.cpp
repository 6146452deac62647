#include "rehearsal/checker/ad_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "ads/pod.h"
#include "media/ac3.h"
#include "media/fmp4.h"
#include "media/init_format.h"
#include "media/segment_template.h"
#include "media/silence.h"
#include "media/unsupported.h"
#include "model/session_text.h"
#include "pixels/modules.h"
#include "rehearsal/checker/feed_log.h"

namespace touchline::rehearsal {
namespace {

/// Any later slices are bands.
std::uint64_t digest_of_play(std::span<const std::string_view> frames) {
  std::uint64_t digest = 0;
  for (const std::string_view frame : frames) {
    const std::vector<std::string_view> slices = slices_in(frame);
    media::require(!slices.empty(), "it has an empty frame");
    digest = digest_of(slices.front(), digest);
  }
  return digest;
}

std::string in_words(const std::optional<ad_second>& shown) {
  return shown ? fmt::format("second {} of {}", shown->second, creative_name(shown->creative)) : "black";
}

violation wrong_ad(const media::unsupported& cause) {
  return {topic::bytes, fmt::format("its ad is wrong: {}", cause.what())};
}

}  // namespace

ad_window ads_due(const match_facts& facts, std::string_view session, segment_number number) {
  const model::ad_break* pause = facts.break_of(number);
  if (pause == nullptr) {
    return {};
  }
  const ads::pod pod = ads::planned_pod(facts.advertising(), *pause,
                                        {.session = parse_session(session).value_or(session_id{})});
  return ads::window_of(facts.advertising(), *pause, pod, number);
}

std::string names_of(const ad_window& window) {
  std::string names;
  for (const creative_id each : window.shown()) {
    names += (names.empty() ? "" : ",") + creative_name(each);
  }
  return names;
}

std::optional<ad_second> ad_checker::second_due(const ad_window& due, std::uint32_t slot) const {
  slot += due.first_slot;
  for (const creative_id each : due.shown()) {
    const std::uint32_t slots = facts_.advertising().creatives(each).slots();
    if (slot < slots) {
      return ad_second{each, slot};
    }
    slot -= slots;
  }
  return std::nullopt;
}

std::optional<ad_second> ad_checker::identify(std::span<const std::string_view> frames,
                                              std::uint32_t rendition, std::string_view init) {
  const std::uint64_t key = digest_of_play(frames.first(1)) + rendition;
  if (!marks_.contains(key)) {
    marks_.emplace(key, read_ad_mark(init, frames.front()));
  }
  const std::optional<ad_second> shown = marks_.at(key);
  const std::uint64_t digest = digest_of_play(frames);
  media::require(
      !shown || seconds_.try_emplace({*shown, rendition, frames.size()}, digest).first->second == digest,
      "its frames differ from another viewer's");
  return shown;
}

std::optional<violation> ad_checker::check_video(cached_overlay& overlay, const ad_window& due,
                                                 std::string_view init, const wire::track& replaced) try {
  if (overlay.ads_found == due) {
    return std::nullopt;
  }
  const std::vector<std::string_view> frames = media::samples_of(*overlay.ad_video, 1);
  media::require(digest_of_timing(*overlay.ad_video) == replaced.timing(), "its timing is not the match's");
  for (std::size_t first = 0; first < frames.size(); first += frames_a_second) {
    const auto shown = identify(
        std::span(frames).subspan(first, std::min<std::size_t>(frames_a_second, frames.size() - first)),
        overlay.rendition, init);
    if (const auto wanted = second_due(due, first / frames_a_second); shown != wanted) {
      return violation{topic::bytes,
                       fmt::format("it shows {} in place of {}", in_words(shown), in_words(wanted))};
    }
  }
  overlay.ads_found = due;
  return std::nullopt;
} catch (const media::unsupported& cause) {
  return wrong_ad(cause);
}

std::optional<violation> ad_checker::check_sound(std::string_view sound, const ad_window& due,
                                                 std::string_view init, segment_number number,
                                                 std::uint32_t commentary) try {
  const wire::track& replaced = facts_.segment(number)->commentaries(static_cast<int>(commentary));
  media::require(digest_of_timing(sound) == replaced.timing(), "its timing is not the match's");
  const std::tuple key(number, commentary, due);
  if (const auto usual = sounds_.find(key); usual != sounds_.end()) {
    media::require(usual->second == digest_of_sound(sound), "its sound differs from another viewer's");
    return std::nullopt;
  }
  const media::stream_format format = media::read_format(init).streams.at(0);
  const std::vector<std::string_view> frames = media::samples_of(sound, format.track_id);
  const std::vector<float> levels = pixels::load_decoder().decode_sound(
      frames, static_cast<int>(format.timescale), static_cast<int>(format.aac_channels));
  media::require(levels.size() == frames.size() * (format.aac_channels != 0 ? media::aac_frame_samples
                                                                            : media::ac3_frame_samples),
                 "its sound does not decode");
  // Sound is cut a little apart from the picture, and fades, so only the middle half of a second is judged.
  const std::size_t quarter = format.timescale / 4;
  for (std::uint32_t slot = 0; ((4 * slot) + 3) * quarter <= levels.size(); ++slot) {
    const long heard_hz =
        read_tone_hz(std::span(levels).subspan(((4 * slot) + 1) * quarter, 2 * quarter), format.timescale);
    if (const auto wanted = second_due(due, slot); heard_hz != tone_hz_of(wanted)) {
      return violation{topic::bytes, fmt::format("its sound has {} Hz, where {} has {}", heard_hz,
                                                 in_words(wanted), tone_hz_of(wanted))};
    }
  }
  sounds_.emplace(key, digest_of_sound(sound));
  return std::nullopt;
} catch (const media::unsupported& cause) {
  return wrong_ad(cause);
}

}  // namespace touchline::rehearsal
