// `touchline ingest`: encodes a contribution feed into a ladder, and publishes it.
#include <fmt/format.h>

#include <csignal>

#include "ingest/callers.h"
#include "ingest/transcoder.h"
#include "ingest/uploader.h"
#include "main/command.h"
#include "main/destination.h"
#include "main/tool_summaries.h"
#include "overlay/input/catalogue.h"
#include "overlay/input/picture_choices.h"
#include "util/log.h"

namespace touchline::cli {
namespace {

constexpr const char* ingest_examples = R"(Examples:
  touchline ingest --cluster run --match derby --input match.mp4 --end
  touchline ingest --cluster run --match derby --input srt://truck.example:9000
  touchline ingest --cluster run --match derby --input rtmp://0.0.0.0/live/$STREAM_KEY --listen

Create the match first. It stays open when the input ends, so the command can be run again. A second one for
the same match stands by. If both read the same live source, losing either costs no frame.)";

/// Shorter ones gain little, and could be too short to hold any sound.
constexpr int max_parts = 10;

struct ingest_options {
  destination to;
  ingest::input_options input;
  ingest::ladder_options ladder;
  std::vector<std::string> rungs;
  std::optional<std::string> hdr;
  std::optional<millis> delay_ms;
  bool any_caller = false;
  bool end_match = false;
};

ingest::ladder_options choose_ladder(const ingest_options& options, const destination& to) {
  ingest::ladder_options ladder = options.ladder;
  std::ranges::transform(options.rungs, std::back_inserter(ladder.rungs), ingest::parse_rung);
  if (options.hdr) {
    ladder.range = ingest::parse_range(*options.hdr);
  }
  const overlay::parsed_catalogue catalogue = overlay::parse_catalogue(to.call("GET", ""));
  if (!catalogue.error.empty()) {
    throw std::runtime_error("the origin's answer is not a match's catalogue: " + catalogue.error);
  }
  ladder.pixels = catalogue.choices.pixels();
  ladder.clean_bases = overlay::wants_clean_base(catalogue.choices);
  return ladder;
}

/// True if the input came to its end.
bool publish(const ingest_options& options, const destination& to, const ingest::ladder_options& ladder) {
  ingest::upload_options upload{.folder = to.new_encoder("ingest") + "/"};
  if (options.delay_ms) {  // otherwise the operator's figure for the match applies
    upload.headers += fmt::format("Touchline-Delay: {}\r\n", *options.delay_ms);
  }
  upload.headers += fmt::format("Touchline-Target-Duration: {}\r\n", ingest::target_duration_s(ladder));
  io::loop loop;
  std::optional<ingest::transcoder> transcoder;
  upload.on_role = [&transcoder](bool standing_by) { transcoder->set_standing_by(standing_by); };
  std::string failure;
  const auto note = [&failure](std::string error) { failure = failure.empty() ? std::move(error) : failure; };
  publishing::origin_client origins(loop, to.origins, {}, to.publisher);
  ingest::uploader uploader(loop, origins, std::move(upload), [&](std::string error) {
    note(std::move(error));
    loop.stop();
  });
  transcoder.emplace(
      loop, ingest::transcoding_job{options.input, ladder, options.delay_ms},
      ingest::transcoder_observer{.file = [&](ingest::hls_file file) { uploader.add(std::move(file)); },
                                  .finished =
                                      [&](std::string error) {
                                        note(std::move(error));
                                        uploader.finish();
                                      }});
  bool interrupted = false;
  for (const int signal : {SIGINT, SIGTERM}) {
    loop.on_signal(signal, [&] { std::exchange(interrupted, true) ? loop.stop() : transcoder->stop(); });
  }
  loop.run();
  if (!failure.empty()) {
    throw std::runtime_error(failure);
  }
  return !interrupted;
}

int run(const ingest_options& options) {
  if (!options.any_caller && ingest::takes_any_caller(options.input)) {
    throw std::runtime_error(fmt::format(
        "anyone who reaches {} would be on air. Give RTMP a stream key (/live/KEY), SRT a ?passphrase=, or "
        "UDP its ?sources=. If only the source can reach the port, add --any-caller",
        options.input.shown()));
  }
  const destination to = options.to.resolved();
  if (publish(options, to, choose_ladder(options, to)) && options.end_match) {
    to.call("POST", "/end");
  }
  log::info("stopped publishing");
  return 0;
}

action declare_ingest(CLI::App& app) {
  auto options = std::make_shared<ingest_options>();
  options->to.declare(app);
  app.add_option("--input", options->input.url,
                 "A file, or a URL that ffmpeg can read: srt://, rtmp://, udp://")
      ->required();
  app.add_flag("--listen", options->input.listen, "Wait at the input's address for the source to connect");
  app.add_flag("--any-caller", options->any_caller,
               "Put whoever reaches the input's port on air, with no key");
  app.add_option("--input-option", options->input.ffmpeg, "NAME=VALUE, for the demuxer: stream_loop=-1");
  app.add_option("--rungs", options->rungs,
                 "Heights, each perhaps with its kbit/s and codec: 2160:20000:hevc,720:2500,360")
      ->delimiter(',');
  app.add_option("--hdr", options->hdr, "The HEVC rungs' dynamic range, if not the input's: hlg, pq or sdr");
  app.add_flag("--surround", options->ladder.surround, "Also carry the first commentary in 5.1, as E-AC-3");
  app.add_option("--segment-seconds", options->ladder.segment_s, "The length of a segment")
      ->capture_default_str()
      ->check(CLI::Range(1.0, 6.0));
  auto* parts = app.add_option("--parts", options->ladder.parts,
                               "Send each segment in this many parts, for low-latency HLS: 5")
                    ->check(CLI::Range(1, max_parts));
  app.add_flag("--whole-playlists", options->ladder.whole_playlists,
               "With --parts, list only whole segments, so that every stock player plays as without them")
      ->needs(parts);
  app.add_option_function<std::string>(
         "--layout", [options](const std::string& layout) { options->ladder.uncropped = layout == "fit"; },
         "With overlays in the picture: all of the play fits above them, or it fills the width")
      ->default_str("fit")
      ->check(CLI::IsMember({"fill", "fit"}));
  app.add_option("--languages", options->ladder.languages,
                 "Of the input's audio streams, in order: en,es. Further streams are left out")
      ->delimiter(',')
      ->check([](const std::string& tag) {
        return ingest::is_language_tag(tag) ? "" : "use tags such as en or pt-BR";
      });
  app.add_option("--delay-ms", options->delay_ms,
                 "From the camera to this host (a live input is taken to be up to 11 s behind)")
      ->check(CLI::Range(0, 600'000));
  auto* end = app.add_flag_callback(
      "--end", [options] { options->end_match = options->input.needs_marked_end = true; },
      "End the match at the end of a recording or playlist. A live source that hangs up is dialled again");
  app.add_flag("--end-on-hang-up", options->end_match,
               "Likewise, and when a live source hangs up, as it also does if it is killed")
      ->excludes(end);
  app.footer(ingest_examples);
  return [options] { return run(*options); };
}

const command ingest_command("ingest", ingest_summary, declare_ingest);

}  // namespace
}  // namespace touchline::cli
