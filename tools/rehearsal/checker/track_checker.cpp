#include "rehearsal/checker/track_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "media/h264/avc_track.h"
#include "media/init_format.h"
#include "pixels/base_track.h"
#include "rehearsal/checker/latency_checker.h"
#include "rehearsal/checker/picture_check.h"
#include "util/bytes.h"

namespace touchline::rehearsal {
namespace {

using pixels::band_slot;

constexpr std::size_t slots = pixels::band_slots.size();

/// One for each band, and a last for what is the same for every viewer.
std::array<std::uint64_t, slots + 1> digests_by_slot(const spliced_video& video,
                                                     const pixels::layout& places) {
  std::array<std::uint64_t, slots + 1> digests{};
  digests.back() = video.later_digest;
  const std::uint32_t block = places.block();
  const std::uint32_t first_band_row = places.play_rows + places.guard() + places.strip();
  const std::uint32_t columns = places.columns / block;
  const auto address_bits = std::bit_width((columns * (first_band_row + places.band_rows) / block) - 1);
  for (const auto& [place, digest] : video.key_frame) {
    const std::uint32_t address = places.hevc ? place >> (24 - address_bits) : place;
    const std::uint32_t column = address % columns * block;
    const std::uint32_t row = address / columns * block;
    const auto* const slot = std::ranges::find_if(pixels::band_slots, [&](band_slot each) {
      const pixels::area where = places.area_of(each);
      const std::uint32_t top = first_band_row + where.row;
      return column == where.column && row >= top && row < top + where.rows;
    });
    std::uint64_t& sum = digests.at(slot - pixels::band_slots.begin());
    sum = util::stable_hash(digest, sum);
  }
  return digests;
}

std::array<std::uint64_t, slots + 1> choices_by_slot(const std::optional<combination>& choice) {
  if (!choice) {
    return {plain_combination, plain_combination, plain_combination, plain_combination, 0, 0};
  }
  const std::uint64_t layer = combination{choice->language, choice->stats}.packed();
  return {choice->language, layer, layer, choice->sponsor, 0, 0};
}

}  // namespace

std::optional<violation> sampled_answer::check(bool whole) const {
  return is_ad() || clean ? check_that_it_decodes(init, *video)
                          : check_pictures({init, *video, descriptor,
                                            whole ? std::optional(base_pictures) : std::nullopt});
}

const std::string& track_checker::published_init(std::size_t track) const {
  const wire::segment& first = *facts_.segment(0);
  const auto index = static_cast<int>(track);
  const int renditions = first.renditions_size();
  return (index < renditions ? first.renditions().at(index) : first.commentaries().at(index - renditions))
      .init();
}

const pixels::layout& track_checker::layout_of(std::uint32_t rendition) {
  const auto known = layouts_.find(rendition);
  return (known != layouts_.end()
              ? known
              : layouts_.emplace(rendition, pixels::layout_of(published_init(rendition))).first)
      ->second;
}

std::optional<violation> track_checker::check_video(cached_overlay& overlay, const wire::segment& published) {
  const bool clean = overlay.verdict && overlay.verdict->clean;
  auto found = std::ranges::find(published.renditions(), overlay.base_digest,
                                 clean ? &wire::track::clean : &wire::track::digest);
  if (found == published.renditions().end() && !clean && overlay.spliced && overlay.unlike_any_whole &&
      overlay.base && !ladder_.rungs.front().hevc) {
    // The slice headers of the rungs in H.264 are all read alike, and those in HEVC are never rewritten.
    const auto stream = media::h264::read_first_stream(published_init(0));
    found = std::ranges::find(published.renditions(), digest_of_slice_data(*overlay.base, stream),
                              &wire::track::slice_data);
  }
  if (found == published.renditions().end()) {
    return violation{topic::bytes, "its video is not that of any published rendition"};
  }
  overlay.rendition = static_cast<std::uint32_t>(found - published.renditions().begin());
  return overlay.spliced && !overlay.unlike_any_whole && !clean ? compare_bands(overlay, published.number())
                                                                : std::nullopt;
}

std::optional<violation> track_checker::check_ads(cached_overlay& overlay, const ad_window& due,
                                                  std::uint32_t rendition, const wire::segment& published) {
  overlay.rendition = rendition;
  const std::string& init = published_init(rendition);
  const std::size_t seen = ads_.seconds_seen();
  auto wrong = ads_.check_video(overlay, due, init, published.renditions(static_cast<int>(rendition)));
  if (ads_.seconds_seen() > seen) {
    samples_.push_back(
        {fmt::format("{} in segment {} of rendition {}", names_of(due), published.number(), rendition), init,
         overlay.ad_video});
  }
  return wrong;
}

std::optional<violation> track_checker::compare_bands(const cached_overlay& overlay, segment_number number) {
  const auto digests = digests_by_slot(*overlay.spliced, layout_of(overlay.rendition));
  const auto choices = choices_by_slot(overlay.verdict->choice);
  if (std::ranges::count(digests, 0) > 0) {
    return violation{topic::bytes, "its picture lacks a band"};
  }
  for (std::size_t slot = 0; slot <= slots; ++slot) {
    const band_key key(overlay.rendition, slot, choices.at(slot));
    if (bands_[number].try_emplace(key, digests.at(slot)).first->second == digests.at(slot)) {
      continue;
    }
    if (slot == slots) {
      return violation{topic::bytes, "the slices between its bands differ from another viewer's"};
    }
    const auto differing = static_cast<band_slot>(slot);
    return violation{
        promise_of(differing),
        fmt::format("its {} band differs from that of a viewer with the same choice", name_of(differing))};
  }
  return std::nullopt;
}

void track_checker::sample(cached_overlay& overlay, const wire::segment& published,
                           const std::string& label) {
  samples_.push_back({label, published_init(overlay.rendition), std::exchange(overlay.base, nullptr),
                      overlay.descriptor,
                      published.renditions(static_cast<int>(overlay.rendition)).pictures(),
                      published.number(), overlay.verdict && overlay.verdict->clean});
}

void track_checker::take_init(track_id track, std::string_view bytes, const match_key* key, node_index node) {
  const std::string& published = published_init(track);
  if (media::read_format(bytes).digest !=
      media::read_format(key != nullptr ? key->protect(published) : published).digest) {
    results_.find(topic::bytes, [&] {
      return fmt::format("{} gave an initialisation segment of track {} that is not the one published",
                         names_.name(node), track);
    });
  }
}

void track_checker::check_commentaries(bool publishing_ended) {
  for (; !commentaries_.empty(); commentaries_.pop_front()) {
    const commentary_answer& answer = commentaries_.front();
    if ((answer.number >= facts_.segment_count() || facts_.awaits_break()) && !publishing_ended) {
      return;
    }
    results_.add(count::commentary_answers, 0, answer.status == 200 ? 1 : 0);
    if (const auto wrong = check_commentary(answer)) {
      results_.find(wrong->about, [&] {
        return fmt::format("segment {} of commentary {} from {} at {:.3f} s, session {}: {}", answer.number,
                           answer.commentary, names_.name(answer.node),
                           static_cast<double>(answer.received_ms - facts_.start_ms()) / 1000, answer.session,
                           wrong->detail);
      });
    }
  }
}

std::optional<violation> track_checker::check_commentary(const commentary_answer& answer) {
  const wire::segment* published = facts_.segment(answer.number);
  if (published == nullptr) {
    return violation{topic::sequence, "no such segment was published"};
  }
  const millis taken_ms = answer.received_ms - answer.wanted_ms;
  if (facts_.judged_ms(answer.wanted_ms, answer.received_ms) > promised_video_ms) {
    return violation{topic::delay, fmt::format("it {} {} ms",
                                               answer.status == 0 ? "had not come after" : "took", taken_ms)};
  }
  const auto found = std::ranges::find(published->commentaries(), answer.digest, &wire::track::digest);
  if (const ad_window due = ads_due(facts_, answer.session, answer.number); due && answer.status == 200) {
    if (found == published->commentaries().end()) {
      return ads_.check_sound(answer.sound, due, published_init(ladder_.rungs.size() + answer.commentary),
                              answer.number, answer.commentary);
    }
    if (!facts_.under_fault(answer.node, answer.wanted_ms, answer.received_ms)) {
      return violation{topic::bytes, "it is the match's, in place of " + names_of(due)};
    }
  }
  if (answer.status == 0 || found - published->commentaries().begin() == answer.commentary) {
    return std::nullopt;
  }
  if (answer.status == 200 && found == published->commentaries().end()) {
    return violation{topic::bytes, "its bytes are not those published"};
  }
  if (answer.status != 200) {
    return violation{topic::sequence, fmt::format("it got {}", answer.status)};
  }
  // The origins wait only so long for a track, and then put another commentary in its place.
  return published->disturbed()
             ? violation{topic::rendition, "it is another language's, as the origins filled it in"}
             : violation{topic::preferences, "it is another language's"};
}

}  // namespace touchline::rehearsal
