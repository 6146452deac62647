#include "ingest/multiplex_cutter.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>

#include "media/boxes.h"
#include "media/fmp4.h"
#include "media/parts.h"

namespace touchline::ingest {
namespace {

// Named as the top rung's files are when each track has its own.
constexpr const char* init_name = "v0_init.mp4";
constexpr const char* playlist_name = "v0.m3u8";
constexpr std::uint32_t top_rung_id = 1;

std::string segment_name(std::int64_t index) {
  return fmt::format("v0_{}.m4s", index);
}

}  // namespace

void multiplex_cutter::add(std::string_view bytes) {
  unread_ += bytes;
  std::string_view rest = unread_;
  if (const std::string_view moov = has_init_ ? std::string_view() : media::find_box(rest, {"moov"});
      !moov.empty()) {
    const auto size = static_cast<std::size_t>(moov.end() - rest.begin());
    add_init(rest.substr(0, size));
    rest.remove_prefix(size);
  }
  while (const auto chunk = media::take_part(rest)) {
    add_chunk(*chunk);
  }
  unread_.erase(0, unread_.size() - rest.size());
  if (bytes.empty()) {
    finish();
  }
}

void multiplex_cutter::add_init(std::string_view init) {
  has_init_ = true;
  on_file_({.name = init_name,
            .bytes = std::string(init),
            .headers = fmt::format("Touchline-Tracks: separate\r\nTouchline-Languages: {}\r\n",
                                   absl::StrJoin(plan_.languages, ","))});
}

void multiplex_cutter::add_chunk(std::string_view chunk) {
  const std::vector<media::track_samples> tracks = media::read_fragments(chunk).tracks;
  const auto picture = std::ranges::find(tracks, top_rung_id, &media::track_samples::track_id);
  if (picture == tracks.end()) {
    return;  // sound whose picture has been sent without it, or is not coming
  }
  const std::int64_t first_frame =
      std::exchange(frames_, frames_ + static_cast<std::int64_t>(picture->samples));
  on_file_({.name = segment_name(first_frame / plan_.segment_frames),
            .bytes = std::string(chunk),
            .headers = fmt::format("Touchline-Parts: {}\r\n", plan_.parts()),
            .continues = first_frame % plan_.segment_frames != 0,
            .unfinished = frames_ % plan_.segment_frames != 0});
}

void multiplex_cutter::finish() {
  if (frames_ == 0) {
    return;
  }
  const std::string last = segment_name((frames_ - 1) / plan_.segment_frames);
  if (frames_ % plan_.segment_frames != 0) {
    on_file_({.name = last, .continues = true});
  }
  on_file_({playlist_name, fmt::format("#EXTM3U\n#EXT-X-MAP:URI=\"{}\"\n#EXTINF:0,\n{}\n#EXT-X-ENDLIST\n",
                                       init_name, last)});
}

}  // namespace touchline::ingest
