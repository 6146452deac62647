#include "render/painter_check.h"

#include <array>

#include "model/replay.h"
#include "pixels/band_cache.h"
#include "pixels/band_content.h"
#include "util/log.h"

namespace touchline::render {
namespace {

/// A family from each package of fonts that ours depends on. Without one, the painter would use whatever
/// other font the host has.
constexpr std::array packaged_fonts{"Inter", "Noto Sans", "Noto Sans CJK JP"};

/// Why it failed. Empty if it did not.
std::string draw_trial_bands(const std::set<std::string>& fonts) {
  try {
    const pixels::layout places(pixels::width_for_height(720));
    for (const std::string& font : fonts) {
      const util::json band = pixels::text_band({{"theme", {{"font", font}}}}, "Touchline");
      std::string flaw;
      pixels::encode_band(pixels::draw_band(places, pixels::band_slot::sponsor, util::dump(band), {}, &flaw));
      if (!flaw.empty()) {
        return "it lacks the font " + util::dump(font);
      }
    }
    return "";
  } catch (const std::exception& failure) {
    return failure.what();
  }
}

}  // namespace

painter_check::painter_check(util::scheduler& clock, feed::follower& feed, executor run)
    : run_(std::move(run)), retry_(clock) {
  feed.watch([this](const feed::match& match) {
    if (!match.info.choices().pixels() || (match.info.ended_ms() != 0 && !model::is_replay(match.info))) {
      open_matches_.erase(match.info.id());
      return;
    }
    const std::string& font = match.info.choices().looks().font();
    if (const auto [known, is_new] = open_matches_.try_emplace(match.info.id(), font);
        is_new || known->second != font) {
      known->second = font;
      try_again();
    }
  });
}

std::set<std::string> painter_check::fonts_needed() const {
  std::set<std::string> fonts(packaged_fonts.begin(), packaged_fonts.end());
  for (const auto& [match, font] : open_matches_) {
    fonts.insert(font);
  }
  fonts.erase("");
  return fonts;
}

void painter_check::try_again() {
  if (std::exchange(trying_, true)) {
    return;
  }
  const auto failure = std::make_shared<std::string>();
  const std::set<std::string> fonts = fonts_needed();
  run_([failure, fonts] { *failure = draw_trial_bands(fonts); },
       [this, failure, fonts](double /*cpu_ms*/) {
         trying_ = false;
         tried_ = true;
         failure_ = *failure;
         if (!failure_.empty()) {
           log::error("this machine cannot draw bands", {{"cause", failure_}});
           retry_.once(segment_period_ms, [this] { try_again(); });
         } else if (fonts != fonts_needed()) {
           try_again();
         }
       });
}

}  // namespace touchline::render
