#include "ingest/subtitle_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "media/subtitles/webvtt.h"
#include "media/track_listing.h"

namespace touchline::ingest {
namespace {

/// With the longest cues, a file is still one that the origins take.
constexpr std::size_t cues_a_file = 64;
/// How far apart a picture and its subtitles are expected to come.
constexpr millis max_skew_ms = 10'000;

}  // namespace

std::string subtitle_attributes(const model::track& track, std::set<std::string>& taken) {
  const auto named = [&track](const std::string& name) {
    return fmt::format(R"(LANGUAGE="{}",NAME="{}",CHARACTERISTICS="{}",FORCED={},DEFAULT={})",
                       track.language(), name, media::characteristic_of(track.role()),
                       track.role() == model::forced_role ? "YES" : "NO", track.preferred() ? "YES" : "NO");
  };
  std::string attributes = named(track.name());
  for (int count = 2; !taken.insert(attributes).second; ++count) {
    attributes = named(fmt::format("{} {}", track.language(), count));
  }
  return attributes;
}

void subtitle_queue::advance(millis picture_ms, millis shift_ms) {
  if (shift_ms != run_.shift_ms) {
    for (auto& [attributes, own] : tracks_) {
      for (entry& each : own.entries) {
        const bool was_held = std::exchange(each.held_until_ms, -media::max_cue_time_ms) > position_ms();
        if (!each.shift_ms && !was_held && each.cue.start_ms() <= run_.stamps.end_ms) {
          each.shift_ms = run_.shift_ms;
        } else if (!each.shift_ms) {
          media::unwrap(each.cue, picture_ms);
        }
      }
      std::erase_if(own.entries, [shift_ms](const entry& each) {
        return !each.shift_ms && each.cue.start_ms() + shift_ms > each.latest_ms;
      });
    }
    last_run_ = std::exchange(run_, {{picture_ms}, shift_ms});
  }
  run_.stamps.end_ms = picture_ms;
}

subtitle_queue::entry subtitle_queue::place(model::cue cue, const track& own, millis length_ms) const {
  media::unwrap(cue, run_.stamps.end_ms);
  const millis latest_ms = position_ms() + length_ms + max_skew_ms;
  const auto distance_ms = [&](const run& in) {
    return std::abs(cue.start_ms() + in.shift_ms - position_ms());
  };
  const bool fits_this_run =
      cue.end_ms() > run_.stamps.start_ms && cue.start_ms() + run_.shift_ms <= latest_ms;
  const bool fits_last_run = cue.end_ms() > last_run_.stamps.start_ms &&
                             cue.start_ms() <= last_run_.stamps.end_ms &&
                             distance_ms(last_run_) < distance_ms(run_);
  const bool both_jumped = std::abs(own.jumped_ms - run_.stamps.start_ms - run_.shift_ms) <= max_skew_ms;
  const bool went_back = cue.end_ms() < std::max(run_.stamps.end_ms - max_skew_ms, run_.stamps.start_ms) ||
                         (!both_jumped && cue.end_ms() <= own.last_start_ms);
  if (fits_last_run && !(both_jumped && fits_this_run)) {
    return {std::move(cue), latest_ms, last_run_.shift_ms};
  }
  return {std::move(cue), latest_ms, std::nullopt,
          went_back ? own.jumped_ms + max_skew_ms : -media::max_cue_time_ms};
}

void subtitle_queue::add(const subtitle_batch& batch) {
  track& own = tracks_[batch.track];
  if (batch.replaces_at_ms && own.has_open_ends) {
    for (entry& each : own.entries) {
      const millis end_ms = *batch.replaces_at_ms + run_.shift_ms - each.shift_ms.value_or(run_.shift_ms);
      each.cue.set_end_ms(std::min(each.cue.end_ms(), end_ms));
    }
  }
  own.has_open_ends = batch.replaces_at_ms.has_value();
  own.jumped_ms = batch.may_jump ? position_ms() : own.jumped_ms;
  for (const model::cue& cue : batch.cues | std::views::take(media::max_cues_a_file - own.entries.size())) {
    const entry& added = own.entries.emplace_back(place(cue, own, batch.length_ms));
    own.last_start_ms = added.held_until_ms > position_ms() ? own.last_start_ms : added.cue.start_ms();
  }
}

std::vector<hls_file> subtitle_queue::take(media::time_span output) {
  std::vector<hls_file> files;
  for (auto& [attributes, own] : tracks_) {
    std::vector<model::cue> due;
    for (auto& [cue, latest_ms, own_shift_ms, held_until_ms] : own.entries) {
      const millis shift_ms = own_shift_ms.value_or(run_.shift_ms);
      if (held_until_ms > position_ms() || cue.start_ms() + shift_ms >= output.end_ms ||
          due.size() == cues_a_file) {
        continue;
      }
      model::cue sent = cue;
      sent.set_end_ms(own.has_open_ends ? std::min(cue.end_ms(), output.end_ms - shift_ms) : cue.end_ms());
      cue.set_start_ms(sent.end_ms());
      // Any part of it that is earlier goes with pictures that nobody gets.
      sent.set_start_ms(std::max({sent.start_ms(), output.start_ms - shift_ms,
                                  own_shift_ms ? sent.start_ms() : run_.stamps.start_ms}));
      if (sent.start_ms() < sent.end_ms()) {
        media::shift(due.emplace_back(std::move(sent)), shift_ms - output.start_ms);
      }
    }
    std::erase_if(own.entries, [](const entry& each) { return each.cue.start_ms() >= each.cue.end_ms(); });
    if (!std::exchange(own.announced, true) || !due.empty()) {
      files.push_back({.name = fmt::format("subtitles{}.vtt", files.size()),
                       .bytes = media::write_webvtt(due),
                       .headers = fmt::format("Touchline-Subtitles: {}\r\n", attributes)});
    }
  }
  return files;
}

}  // namespace touchline::ingest
