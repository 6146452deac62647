#include "origin/encoder/description.h"

#include "origin/encoder/listings.h"

namespace touchline::origin::encoder {
namespace {

/// 0 if no commentary has been sealed.
std::uint64_t lightest_sound_bits_per_s(const encoder_state& state) {
  std::vector<std::uint64_t> rates;
  for (const published_track& known : state.tracks()) {
    if (const model::track& track = known.track(); model::is_audio(track) && !track.absent()) {
      rates.push_back(std::max(track.peak_bits_per_s(), track.stated_peak_bits_per_s()));
    }
  }
  return rates.empty() ? 0 : std::ranges::min(rates);
}

}  // namespace

model::track describe_track(const encoder_state& state, const encoder_init& init) {
  model::track track = init.details();
  track.set_language(init.language());
  for (const encoder_playlist* entry : master_entries(state, init)) {
    if (!entry->left_out_as().empty()) {
      continue;
    }
    const model::track& listed = entry->details();
    const std::uint64_t sound = entry->rates_include_sound() ? lightest_sound_bits_per_s(state) : 0;
    const auto own_share = [sound](std::uint64_t bits_per_s) {
      return bits_per_s - std::min(bits_per_s, sound);
    };
    track.MergeFrom(listed);
    track.set_stated_peak_bits_per_s(
        std::max(init.details().stated_peak_bits_per_s(), own_share(listed.stated_peak_bits_per_s())));
    track.set_stated_mean_bits_per_s(
        std::max(init.details().stated_mean_bits_per_s(), own_share(listed.stated_mean_bits_per_s())));
    if (!entry->language().empty()) {
      track.set_language(entry->language());
    }
  }
  track.set_kind(init.kind());
  track.set_codecs(init.codecs());
  track.set_width(init.width());
  track.set_height(init.height());
  if (model::is_video(track)) {
    track.clear_role();  // only one picture is carried, and it is the main one here
  }
  return track;
}

// A playlist of I-frames may name the very files of a rendition.
bool is_carried(const encoder_state& state, const encoder_init& init) {
  const auto names_it = [&init](const encoder_playlist& each) {
    return !each.init_path().empty() && each.init_path() == init.path();
  };
  const auto offers_it = [&names_it](const encoder_playlist& each) {
    return names_it(each) && each.left_out_as().empty() && each.content_left_out_as().empty();
  };
  return (model::is_video(init) || model::is_audio(init)) &&
         (std::ranges::any_of(state.playlists(), offers_it) ||
          std::ranges::none_of(state.playlists(), names_it));
}

}  // namespace touchline::origin::encoder
