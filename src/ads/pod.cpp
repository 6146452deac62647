#include "ads/pod.h"

#include <algorithm>
#include <ranges>

#include "model/tracks.h"
#include "util/assert.h"
#include "util/bytes.h"

namespace touchline::ads {
namespace {

template <class List, class Value>
bool allows(const List& list, const Value& value) {
  return list.empty() || std::find(list.begin(), list.end(), value) != list.end();
}

bool knows(const model::creative& one, const std::string& init_hash) {
  return std::ranges::count(one.init_hashes(), init_hash) > 0;
}

}  // namespace

bool carries_ads(const model::track& one) {
  return (model::is_video(one) || model::is_audio(one)) && !one.media().hashes().empty();
}

bool fits(const model::creative& one, const model::seal& sealed) {
  const auto serves = [&](model::track_kind kind) {
    auto tracks = sealed.tracks() | std::views::filter([kind](const model::track& each) {
                    return each.kind() == kind && carries_ads(each);
                  });
    return tracks.empty() || std::ranges::any_of(tracks, [&one](const model::track& each) {
             return knows(one, each.media().init_hash());
           });
  };
  return sealed.tracks().empty() ? knows(one, sealed.init_hash())
                                 : serves(model::video_track) && serves(model::audio_track);
}

bool plays_in(const model::creative& one, const model::seal& sealed, track_id track) {
  return model::has_track(sealed, track) && (sealed.tracks().empty() || carries_ads(sealed.tracks(track))) &&
         knows(one, model::init_hash(sealed, track)) && fits(one, sealed);
}

std::string cause_to_go_without(const model::creative& one, const model::seal& sealed, track_id track) {
  const std::string& init = model::init_hash(sealed, track);
  if (knows(one, init) || (!sealed.tracks().empty() && !carries_ads(sealed.tracks(track)))) {
    return {};
  }
  const auto passed = std::ranges::find(one.passed_over(), init, &model::track_without_ads::init_hash);
  return passed != one.passed_over().end() ? passed->cause() : new_to_creative;
}

void withdraw(model::advertising& all, int creative) {
  model::creative& one = *all.mutable_creatives(creative);
  if (!is_withdrawn(one)) {
    one.set_last_break(all.latest_break().number());
  }
  one.clear_file_hash();
  one.clear_init_hashes();
  one.clear_passed_over();
  one.clear_page_hashes();
  one.clear_bytes();
}

std::optional<creative_id> find_creative(const model::advertising& all, std::string_view name) {
  for (int index = 0; index < all.creatives_size(); ++index) {
    if (all.creatives(index).name() == name && !is_withdrawn(all.creatives(index))) {
      return index;
    }
  }
  return std::nullopt;
}

pod planned_pod(const model::advertising& all, const model::ad_break& pause, const session_claims& session) {
  struct candidate {
    creative_id creative;
    std::uint32_t weight;
    std::uint32_t slots;
  };
  absl::InlinedVector<candidate, 32> candidates;
  for (const model::planned_ad& ad : pause.ads()) {
    const auto creative = static_cast<creative_id>(ad.creative());
    if (creative < all.creatives_size() && allows(ad.countries(), session.country.text()) &&
        allows(ad.languages(), session.first_choice.language)) {
      candidates.push_back({creative, ad.weight(), all.creatives(creative).slots()});
    }
  }
  pod drawn;
  for (std::uint32_t left = pause.slots();;) {
    const auto too_long =
        std::ranges::remove_if(candidates, [left](candidate each) { return each.slots > left; });
    candidates.erase(too_long.begin(), too_long.end());
    std::uint64_t weights = 0;
    for (const candidate& each : candidates) {
      weights += each.weight;
    }
    if (weights == 0) {
      return drawn;
    }
    std::uint64_t ticket =
        util::stable_hash(session.session.random, std::uint64_t{pause.number()} << 32 | drawn.size()) %
        weights;
    auto* winner = candidates.begin();
    for (; ticket >= winner->weight; ++winner) {
      ticket -= winner->weight;
    }
    drawn.push_back(winner->creative);
    left -= winner->slots;
    candidates.erase(winner);
  }
}

std::optional<creative_id> creative_in(const model::advertising& all, const model::ad_break& pause,
                                       creative_id chosen) {
  const int end =
      std::min(std::max(static_cast<int>(pause.creative_count()), chosen + 1), all.creatives_size());
  for (int index = chosen; index < end; ++index) {
    const model::creative& each = all.creatives(index);
    if (each.name() == all.creatives(chosen).name() &&
        (!is_withdrawn(each) || each.last_break() >= pause.number())) {
      return index;
    }
  }
  return std::nullopt;
}

pod fitting_pod(const model::advertising& all, const model::ad_break& pause, const pod& chosen) {
  pod kept;
  std::uint32_t left = pause.slots();
  for (const creative_id each : chosen) {
    const std::optional<creative_id> creative = creative_in(all, pause, each);
    if (creative && all.creatives(*creative).slots() <= left && std::ranges::count(kept, *creative) == 0) {
      kept.push_back(*creative);
      left -= all.creatives(*creative).slots();
    }
  }
  return kept;
}

ad_window window_of(const model::advertising& all, const model::ad_break& pause, const pod& ads,
                    segment_number segment) {
  TOUCHLINE_ASSERT(segment >= pause.first_segment());
  const std::uint32_t first = (segment - pause.first_segment()) * all.slots_per_segment();
  ad_window window;
  std::uint32_t start = 0;
  for (const creative_id creative : ads) {
    const std::uint32_t end = start + all.creatives(creative).slots();
    if (end > first && start < first + all.slots_per_segment()) {
      window.first_slot = window ? window.first_slot : first - start;
      window.creatives.at(window.count++) = creative;
    }
    start = end;
  }
  return window;
}

}  // namespace touchline::ads
