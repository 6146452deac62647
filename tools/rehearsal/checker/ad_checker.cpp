#include "rehearsal/checker/ad_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "ads/pod.h"
#include "media/h264/slices.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "model/session_text.h"
#include "rehearsal/checker/feed_log.h"

namespace touchline::rehearsal {
namespace {

/// Any later slices are bands.
std::uint64_t digest_of_play(std::span<const std::string_view> frames) {
  std::uint64_t digest = 0;
  for (const std::string_view frame : frames) {
    const auto units = media::h264::split_sample(frame);
    const auto play = std::ranges::find_if(units, media::h264::is_slice);
    media::require(play != units.end(), "it has an empty frame");
    digest = digest_of(*play, digest);
  }
  return digest;
}

std::string in_words(const std::optional<ad_second>& shown) {
  return shown ? fmt::format("second {} of {}", shown->second, creative_name(shown->creative)) : "black";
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
  return violation{topic::bytes, fmt::format("its ad is wrong: {}", cause.what())};
}

bool ad_checker::is_usual_sound(segment_number number, std::uint32_t commentary, const ad_window& due,
                                std::uint64_t digest) {
  return sounds_.try_emplace({number, commentary, due}, digest).first->second == digest;
}

}  // namespace touchline::rehearsal
