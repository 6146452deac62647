// `touchline feed`: stands in for an encoder and an event feed.
#include <fmt/format.h>

#include <csignal>

#include "main/command.h"
#include "main/destination.h"
#include "main/tool_summaries.h"
#include "media/parts.h"
#include "overlay/input/catalogue.h"
#include "overlay/input/event_time.h"
#include "overlay/input/picture_choices.h"
#include "publishing/folder_video.h"
#include "publishing/match_generator.h"
#include "publishing/pitch_video.h"
#include "publishing/publisher.h"
#include "publishing/recorded_events.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::cli {
namespace {

constexpr const char* feed_examples = R"(Examples:
  touchline feed --cluster run --match derby                  a generated match with stand-in bytes
  touchline feed --cluster run --match derby --pitch          the same, with real video of the pitch
  touchline feed --cluster run --match cup --video out/ --events cup.jsonl --catalogue cup.json
  touchline feed --events cup.jsonl --check                   print the events as they are understood

The match ends when its video, its events or --duration run out. Ctrl-C leaves it open, and the same
command then carries on from the next segment.)";

struct feed_options {
  destination to;
  std::string catalogue_file;
  std::string video_folder;
  std::string events_file;
  std::string video_start;
  bool pitch = false;
  bool check = false;
  bool keep_open = false;
  millis duration_s = 0;
  publishing::match_settings generated;
  publishing::publisher_options publishing;
};

/// Null if no file was named.
std::unique_ptr<publishing::recorded_events> read_events(const std::string& path) {
  if (path.empty()) {
    return nullptr;
  }
  const std::string text = util::read_file(path);
  try {
    return std::make_unique<publishing::recorded_events>(text);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
  }
}

std::optional<millis> read_video_start(const std::string& text) {
  if (text.empty()) {
    return std::nullopt;
  }
  const overlay::parsed_stamp stamp = overlay::parse_stamp(util::parse_json(text).value_or(text));
  if (!stamp.error.empty()) {
    throw std::runtime_error("--video-start is written like an event's time: " + stamp.error);
  }
  return stamp.time_ms;
}

model::catalogue choose_catalogue(const feed_options& options) {
  if (options.catalogue_file.empty()) {
    return publishing::generate_catalogue(options.generated);
  }
  overlay::parsed_catalogue parsed = overlay::parse_catalogue(util::read_file(options.catalogue_file));
  if (!parsed.error.empty()) {
    throw std::runtime_error(fmt::format("{}: {}", options.catalogue_file, parsed.error));
  }
  return std::move(parsed.choices);
}

std::unique_ptr<publishing::video_source> choose_video(const feed_options& options,
                                                       const model::catalogue& choices) {
  if (options.pitch) {
    publishing::match_settings settings = options.generated;
    settings.pixels = settings.pixels || choices.pixels();
    settings.pictures = overlay::wants_clean_base(choices);
    return std::make_unique<publishing::pitch_video>(settings);
  }
  if (!options.video_folder.empty()) {
    return std::make_unique<publishing::folder_video>(options.video_folder);
  }
  publishing::require_room_for_parts(options.generated);
  return std::make_unique<publishing::synthetic_video>(options.generated);
}

/// A file of events sets the length when nothing else does: long enough for a segment to show the last.
std::optional<segment_number> choose_length(const feed_options& options,
                                            const publishing::recorded_events* file,
                                            const publishing::video_source& video) {
  millis length_ms = options.duration_s * 1000;
  if (length_ms == 0 && file != nullptr && options.video_folder.empty()) {
    length_ms =
        file->length_ms() + 2 * segment_period_ms + std::max<millis>(-options.publishing.feed_lead_ms, 0);
  }
  if (length_ms == 0 && options.publishing.speed > 1) {
    throw std::runtime_error("--speed needs --duration, since no stamp may be in the future");
  }
  segment_number segments = 0;
  while (video.start_ms(segments) < length_ms && video.start_ms(segments + 1) > video.start_ms(segments)) {
    ++segments;
  }
  return segments == 0 ? std::nullopt : std::optional(segments);
}

publishing::publisher_options choose_publishing(const feed_options& options) {
  publishing::publisher_options publishing = options.publishing;
  const destination to = options.to.resolved();
  publishing.origins = to.origins;
  publishing.operator_token = to.operator_token;
  publishing.publisher = to.publisher;
  publishing.match = to.match;
  publishing.choices = choose_catalogue(options);
  publishing.any_catalogue = options.catalogue_file.empty();
  publishing.parts = options.generated.parts;
  publishing.end_match = !options.keep_open;
  return publishing;
}

void publish(const publishing::publisher_options& options, publishing::video_source& video,
             publishing::event_source& events) {
  io::loop loop;
  std::size_t segments = 0;
  std::uint64_t stored_through = 0;
  std::string failure;
  const publishing::publisher publisher(
      loop, options, video, events,
      {.started =
           [&](segment_number segment, std::uint64_t seq) {
             stored_through = seq - 1;
             log::info("publishing",
                       {{"match", options.match}, {"from_segment", segment}, {"from_seq", seq}});
           },
       .segment_confirmed = [&](segment_number) { ++segments; },
       .events_confirmed = [&](std::uint64_t through) { stored_through = through; },
       .finished =
           [&](const std::string& error) {
             failure = error;
             loop.stop();
           }});
  for (const int signal : {SIGINT, SIGTERM}) {
    loop.on_signal(signal, [&loop] { loop.stop(); });
  }
  loop.run();
  if (!failure.empty()) {
    throw std::runtime_error(failure);
  }
  log::info("stopped publishing", {{"segments_sent", segments}, {"events_stored", stored_through}});
}

int run(const feed_options& options) {
  const auto file = read_events(options.events_file);
  if (options.check && file) {
    for (const overlay::event& event : file->all()) {
      fmt::print("{}\n", event.canonical);
    }
    return 0;
  }
  if (file && !options.video_folder.empty()) {
    file->align_with_recording(read_video_start(options.video_start));
  }
  publishing::publisher_options publishing = choose_publishing(options);
  const auto video = choose_video(options, publishing.choices);
  publishing.segments = choose_length(options, file.get(), *video);
  publishing::match_generator generator(options.generated);
  publish(publishing, *video, file ? static_cast<publishing::event_source&>(*file) : generator);
  if (file && file->unplayed() != 0) {
    log::warn("the video stopped before the events did", {{"events_not_sent", file->unplayed()}});
  }
  return 0;
}

void declare_destination(CLI::App& app, feed_options& options) {
  options.to.declare(app);
  app.add_option("--operator-token", options.to.operator_token, "With --origin, to create the match")
      ->envname("TOUCHLINE_OPERATOR_TOKEN");
  app.add_option("--catalogue", options.catalogue_file, "Create the match with this JSON catalogue")
      ->check(CLI::ExistingFile);
}

void declare_content(CLI::App& app, feed_options& options) {
  auto* pitch = app.add_flag("--pitch", options.pitch, "Real video of the generated match (needs ffmpeg)");
  auto* pixels =
      app.add_flag("--pixels", options.generated.pixels, "Put the overlay into that video's picture")
          ->needs(pitch);
  app.add_flag("--pictures", options.generated.pictures, "Let viewers have it always, for moments, or never")
      ->needs(pixels);
  auto* video =
      app.add_option("--video", options.video_folder, "A folder of fMP4: init.mp4 and numbered .m4s files")
          ->check(CLI::ExistingDirectory)
          ->excludes(pitch);
  auto* events = app.add_option("--events", options.events_file, "Replay these JSON Lines events")
                     ->check(CLI::ExistingFile);
  app.add_option("--video-start", options.video_start, "When that video was begun, by the events' clock")
      ->needs(video, events);
  app.add_flag("--check", options.check, "Only read --events, and print them numbered")->needs(events);
  app.add_option("--seed", options.generated.seed, "Of the generated match")->capture_default_str();
  app.add_option("--cost", options.generated.cost, "Rounds of compositing, in the generated catalogue")
      ->capture_default_str()
      ->check(CLI::Range(1U, overlay::max_cost));
  app.add_option("--segment-bytes", options.generated.min_segment_bytes, "Of the stand-in video")
      ->capture_default_str()
      ->check(CLI::Range(1, 8 << 20));
  app.add_option("--parts", options.generated.parts,
                 "Send each segment in up to this many parts, as they are made")
      ->capture_default_str()
      ->check(CLI::Range(1U, media::max_parts));
}

void declare_timing(CLI::App& app, feed_options& options) {
  app.add_option("--duration", options.duration_s, "Seconds of video to send")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--speed", options.publishing.speed, "Times faster than real time; needs --duration")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--feed-lead-ms", options.publishing.feed_lead_ms, "How far events run ahead of the video")
      ->capture_default_str()
      ->check(CLI::Range(-60'000, 60'000));
  app.add_flag("--keep-open", options.keep_open, "Do not end the match afterwards");
}

action declare_feed(CLI::App& app) {
  auto options = std::make_shared<feed_options>();
  declare_destination(app, *options);
  declare_content(app, *options);
  declare_timing(app, *options);
  app.footer(feed_examples);
  return [options] {
    options->generated.max_segment_bytes = options->generated.min_segment_bytes;
    return run(*options);
  };
}

const command feed_command("feed", feed_summary, declare_feed);

}  // namespace
}  // namespace touchline::cli
