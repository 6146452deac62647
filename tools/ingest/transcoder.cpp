#include "ingest/transcoder.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "util/files.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

/// Enough of the decoder's output to hold the description of every stream.
constexpr std::size_t probe_bytes = std::size_t{32} << 10;
constexpr millis probe_poll_ms = 20;
constexpr millis decoder_start_ms = 500;
constexpr millis silence_warning_ms = 5000;
constexpr std::size_t max_complaint_bytes = 400;

void log_plan(const ladder& plan) {
  const auto describe = [](std::string* text, const rung& each) {
    *text += fmt::format("{}:{}", each.height, each.kbit_s);
  };
  log::info("encoding", {{"input", fmt::format("{:.0f}x{}", plan.source.width, plan.source.height)},
                         {"frames_a_second", fmt::format("{:.4g}", plan.rate.value())},
                         {"rungs", absl::StrJoin(plan.rungs, ",", describe)},
                         {"audio_streams", plan.languages.size()},
                         {"languages", absl::StrJoin(plan.languages, ",")},
                         {"parts", plan.in_parts() ? plan.parts() : 1},
                         {"pixels", plan.pixels}});
}

}  // namespace

transcoder::transcoder(io::loop& owner, const std::string& name, input_options input, ladder_options options,
                       transcoder_observer observer)
    : loop_(owner),
      input_(std::move(input)),
      options_(std::move(options)),
      observer_(std::move(observer)),
      folder_(owner, name,
              [this](std::string file, std::string bytes) { on_file({std::move(file), std::move(bytes)}); }),
      clock_(input_.is_live() ? max_probe_ms + decoder_start_ms : 0),
      startup_(owner),
      silence_(owner) {
  channel packets;
  start(decoder_, decoder_command(input_, options_.parts > 1),
        {STDIN_FILENO, frames_.writing.get(), -1, packets.writing.get()});
  frames_.writing.reset();
  packets_ = std::make_unique<descriptor_reader>(
      loop_, std::move(packets.reading),
      by_line([this](std::string_view line) { on_packet(line); }, [this] { silence_.stop(); }));
  log::info("waiting for the input", {{"input", input_.shown()}});
  await_first_frames();
}

void transcoder::stop() {
  stopped_ = true;
  // ffmpeg ignores a gentler signal while it waits for a silent source.
  decoder_.process->signal(SIGKILL);
}

void transcoder::start(stage& which, std::vector<std::string> command, std::vector<int> descriptors) {
  channel errors;
  descriptors.at(STDERR_FILENO) = errors.writing.get();
  which.process = std::make_unique<ctl::child_process>(
      ctl::child_options{.argv = std::move(command), .descriptors = std::move(descriptors)});
  const auto on_exit = [this, &which] {
    which.status = which.process->wait();
    if (&which == &encoder_) {
      on_encoder_exit();
    }
  };
  which.log = std::make_unique<descriptor_reader>(
      loop_, std::move(errors.reading),
      by_line([this, &which](std::string_view line) { on_complaint(which, line); }, on_exit));
}

void transcoder::on_complaint(stage& which, std::string_view line) {
  if (stopped_) {
    return;
  }
  const std::string text = absl::StrReplaceAll(std::string(line), {{input_.url, input_.shown()}});
  log::warn("ffmpeg reports an error", {{"text", text}});
  if (which.complaints.size() > max_complaint_bytes) {
    which.complaints.clear();
  }
  which.complaints += "\n  " + text;
}

void transcoder::on_packet(std::string_view line) {
  clock_.observe(line, loop_.now_ms());
  silence_.every(silence_warning_ms,
                 [this] { log::warn("no video is coming from the input", {{"input", input_.shown()}}); });
}

void transcoder::await_first_frames() {
  std::string bytes(probe_bytes, '\0');
  bytes.resize(
      std::max<ssize_t>(recv(frames_.reading.get(), bytes.data(), bytes.size(), MSG_PEEK | MSG_DONTWAIT), 0));
  if (bytes.size() == probe_bytes || (decoder_.status == 0 && !bytes.empty())) {
    start_encoder(bytes);
  } else if (decoder_.status) {
    observer_.finished(stopped_ ? "" : input_error());
  } else {
    startup_.once(probe_poll_ms, [this] { await_first_frames(); });
  }
}

void transcoder::start_encoder(std::string_view first_bytes) {
  try {
    plan_ = plan_ladder(probe(first_bytes), options_);
    log_plan(plan_);
    channel output;
    start(encoder_, encoder_command(plan_, folder_.path()),
          {frames_.reading.get(), output.writing.get(), -1});
    cutter_.emplace(plan_, [this](hls_file file) { on_file(std::move(file)); });
    multiplex_ = std::make_unique<descriptor_reader>(loop_, std::move(output.reading),
                                                     [this](std::string_view bytes) { cutter_->add(bytes); });
    frames_.reading.reset();
  } catch (const std::runtime_error& error) {
    observer_.finished(error.what());
  }
}

source_info transcoder::probe(std::string_view first_bytes) const {
  const std::filesystem::path folder = folder_.path() / "probe";
  std::filesystem::create_directory(folder);
  util::write_file(folder / "start.nut", first_bytes);
  ctl::child_options prober{.argv = probe_command(), .log = folder / "report.json"};
  prober.argv.push_back(folder / "start.nut");
  ctl::child_process(prober).wait();
  return parse_probe(util::read_file(prober.log));
}

void transcoder::on_file(hls_file file) {
  if (const auto index = segment_index(file.name)) {
    const millis arrived_ms = clock_.arrival_ms(plan_.start_us(*index) / 1000).value_or(loop_.now_ms());
    file.arrived_ms = loop_.wall_ms() - (loop_.now_ms() - arrived_ms);
  }
  observer_.file(std::move(file));
}

void transcoder::on_encoder_exit() {
  folder_.drain();
  multiplex_->drain();
  if (encoder_.status != 0 && !stopped_) {
    observer_.finished(fmt::format("ffmpeg stopped encoding, with status {}. It needs libx264 and AAC.{}",
                                   encoder_.status.value_or(0), encoder_.complaints));
    return;
  }
  decoder_.status = decoder_.process->wait();
  decoder_.log->drain();
  observer_.finished(decoder_.status == 0 || stopped_ ? "" : input_error());
}

std::string transcoder::input_error() const {
  if (decoder_.complaints.find("'0:V:0' matches no streams") != std::string::npos) {
    return fmt::format("{} has no video", input_.shown());
  }
  return fmt::format(
      "ffmpeg cannot read {} (status {}).{}{}", input_.shown(), decoder_.status.value_or(0),
      input_.is_live() && !input_.listen ? " Is the source running? If it calls us, add --listen." : "",
      decoder_.complaints);
}

}  // namespace touchline::ingest
