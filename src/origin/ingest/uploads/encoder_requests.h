// The requests that change what a match knows of its encoders (origin/encoder/state.h). Paths are relative to
// hls/.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "media/dash_manifest.h"
#include "media/fmp4.h"
#include "origin/ingest/queue/publish_queue.h"
#include "origin/ingest/seals/arrived_parts.h"

namespace touchline::origin {

/// An encoder ignores answers and never repeats, so its requests wait out more trouble.
constexpr millis encoder_timeout_ms = 30'000;

struct init_label {
  std::string path;
  bool multiplex = false;  // viewers are to get its tracks separately
  std::vector<std::string>
      languages;  // of a multiplex's sound tracks, in order; empty where the init is to say
};
submission upload_init(const publish_queue& at, std::string name, init_label label, std::string bytes);

struct segment_label {
  std::string path;
  std::optional<millis> delay_ms;         // how long the picture takes from the camera to an origin
  std::optional<millis> captured_ms;      // when the first frame was filmed
  std::string init_name;                  // of the init beside it, if the encoder says
  std::set<std::string> left_out;         // what the encoder's source has and its output lacks
  std::optional<millis> received_ms;      // when the first frame reached the encoder
  bool in_order = false;                  // see encoder::is_in_order()
  std::uint32_t target_duration_s = 0;    // for viewers' playlists; 0 if the encoder does not say
  std::string source_frame;               // names its first frame in the source (origin/encoder/twins.h)
  bool whole_playlists = false;           // playlists are not to list its parts
  std::optional<model::track> subtitles;  // if it says that it is of those
  bool delay_unknown = false;             // so `captured_ms` is only a guess
  millis age_ms = 0;                      // how long its encoder had had all of it
};
submission upload_segment(const publish_queue& at, std::string name, const segment_label& label,
                          std::string bytes, arrived_parts arrived = {});
/// Seals the newest of the parts, if it can be before the segment is whole (origin/encoder/parts.h).
submission upload_part(const publish_queue& at, std::string name, const segment_label& label,
                       arrived_parts arrived);

submission upload_subtitle_init(const publish_queue& at, std::string name, const std::string& path,
                                const media::init_info& init);
std::variant<submission, publish_result> upload_subtitles(const publish_queue& at, std::string name,
                                                          const segment_label& label, std::string bytes);

submission upload_playlist(const publish_queue& at, std::string name, const std::string& path,
                           media::hls_playlist playlist);
submission upload_manifest(const publish_queue& at, std::string name, const std::string& path,
                           std::vector<media::dash_representation> manifest);
submission correct_delay(const publish_queue& at, std::string name, millis delay_ms);
/// Seals a staged segment, if it is still the one that is due.
submission seal_staged(const publish_queue& at, const model::match_info& match, std::uint64_t staged_id);

void register_encoder_metrics();

}  // namespace touchline::origin
