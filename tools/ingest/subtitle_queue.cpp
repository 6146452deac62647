#include "ingest/subtitle_queue.h"

#include <fmt/format.h>

#include <utility>

#include "media/subtitles/webvtt.h"
#include "media/track_listing.h"

namespace touchline::ingest {
namespace {

/// With the longest cues, a file is still one that the origins take.
constexpr std::size_t cues_a_file = 64;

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

void subtitle_queue::add(const subtitle_batch& batch, millis picture_ms, millis shift_ms) {
  track& own = tracks_[batch.track];
  for (model::cue cue : batch.cues) {
    media::unwrap(cue, picture_ms);
    media::shift(cue, shift_ms);
    if (own.cues.size() < media::max_cues_a_file) {
      own.cues.push_back(std::move(cue));
    }
  }
}

std::vector<hls_file> subtitle_queue::take(media::time_span output) {
  std::vector<hls_file> files;
  for (auto& [attributes, own] : tracks_) {
    std::vector<model::cue> due;
    std::erase_if(own.cues, [&](const model::cue& cue) {
      const bool is_due = cue.start_ms() < output.end_ms && due.size() < cues_a_file;
      if (is_due) {
        media::shift(due.emplace_back(cue), -output.start_ms);
      }
      return is_due;
    });
    if (!std::exchange(own.announced, true) || !due.empty()) {
      files.push_back({.name = fmt::format("subtitles{}.vtt", files.size()),
                       .bytes = media::write_webvtt(due),
                       .headers = fmt::format("Touchline-Subtitles: {}\r\n", attributes)});
    }
  }
  return files;
}

}  // namespace touchline::ingest
