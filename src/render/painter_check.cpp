#include "render/painter_check.h"

#include "model/replay.h"
#include "pixels/band_cache.h"
#include "pixels/band_content.h"
#include "util/log.h"

namespace touchline::render {
namespace {

/// Why it failed. Empty if it did not.
std::string draw_trial_band() {
  try {
    const pixels::layout places(pixels::width_for_height(720));
    std::string flaw;
    pixels::encode_band(pixels::draw_band(places, pixels::band_slot::sponsor,
                                          util::dump(pixels::text_band({}, "Touchline")), {}, &flaw));
    return flaw.empty() ? "" : "it has no fonts";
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
    } else if (open_matches_.insert(match.info.id()).second) {
      try_again();
    }
  });
}

void painter_check::try_again() {
  if (std::exchange(trying_, true)) {
    return;
  }
  const auto failure = std::make_shared<std::string>();
  run_([failure] { *failure = draw_trial_band(); },
       [this, failure](double /*cpu_ms*/) {
         trying_ = false;
         tried_ = true;
         failure_ = *failure;
         if (!failure_.empty()) {
           log::error("this machine cannot draw bands", {{"cause", failure_}});
           retry_.once(segment_period_ms, [this] { try_again(); });
         }
       });
}

}  // namespace touchline::render
