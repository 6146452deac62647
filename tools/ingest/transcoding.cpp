#include "ingest/transcoding.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <stdexcept>

#include "ingest/transcoding.pb.h"
#include "util/bytes.h"

namespace touchline::ingest {

std::string to_argument(const transcoding_job& job) {
  wire::job message;
  message.set_url(job.input.url);
  message.set_listen(job.input.listen);
  message.set_needs_marked_end(job.input.needs_marked_end);
  message.mutable_input_options()->Add(job.input.ffmpeg.begin(), job.input.ffmpeg.end());
  for (const rung& each : job.ladder.rungs) {
    wire::job::rung& added = *message.add_rungs();
    added.set_height(each.height);
    added.set_kbit_s(each.kbit_s);
    added.set_hevc(each.hevc);
  }
  message.mutable_languages()->Add(job.ladder.languages.begin(), job.ladder.languages.end());
  message.set_segment_s(job.ladder.segment_s);
  message.set_pixels(job.ladder.pixels);
  message.set_parts(job.ladder.parts);
  message.set_whole_playlists(job.ladder.whole_playlists);
  message.set_uncropped(job.ladder.uncropped);
  message.set_clean_bases(job.ladder.clean_bases);
  message.set_surround(job.ladder.surround);
  if (job.ladder.range) {
    message.set_range(*job.ladder.range);
  }
  if (job.delay_ms) {
    message.set_delay_ms(*job.delay_ms);
  }
  return util::to_hex(message.SerializeAsString());
}

transcoding_job from_argument(std::string_view argument) {
  wire::job message;
  if (!message.ParseFromString(util::from_hex(argument).value_or("")) || message.parts() == 0) {
    throw std::runtime_error("this program is run by `touchline ingest`");
  }
  transcoding_job job{.input = {message.url(),
                                message.listen(),
                                {message.input_options().begin(), message.input_options().end()},
                                message.needs_marked_end()},
                      .ladder = {.languages = {message.languages().begin(), message.languages().end()},
                                 .segment_s = message.segment_s(),
                                 .pixels = message.pixels(),
                                 .parts = message.parts(),
                                 .whole_playlists = message.whole_playlists(),
                                 .uncropped = message.uncropped(),
                                 .clean_bases = message.clean_bases()},
                      .delay_ms = message.has_delay_ms() ? std::optional(message.delay_ms()) : std::nullopt};
  for (const wire::job::rung& each : message.rungs()) {
    job.ladder.rungs.push_back({each.height(), each.kbit_s(), each.hevc()});
  }
  job.ladder.surround = message.surround();
  if (message.has_range()) {
    job.ladder.range = static_cast<model::video_range>(message.range());
  }
  return job;
}

std::string serialize(transcoding_report report) {
  wire::report message;
  message.set_name(report.file.name);
  message.set_content(std::move(report.file.bytes));
  if (report.file.captured_ms) {
    message.set_captured_ms(*report.file.captured_ms);
  }
  message.set_headers(report.file.headers);
  message.set_continues(report.file.continues);
  message.set_unfinished(report.file.unfinished);
  message.set_with_next(report.file.with_next);
  message.set_failure(report.failure);
  std::string bytes;
  google::protobuf::io::StringOutputStream stream(&bytes);
  google::protobuf::io::CodedOutputStream(&stream).WriteVarint64(message.ByteSizeLong());
  message.AppendToString(&bytes);
  return bytes;
}

std::optional<transcoding_report> take_report(std::string_view& bytes) {
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
  int size = 0;
  wire::report message;
  if (!stream.ReadVarintSizeAsInt(&size) || stream.CurrentPosition() + size > std::ssize(bytes) ||
      !message.ParseFromArray(bytes.data() + stream.CurrentPosition(), size)) {
    return std::nullopt;
  }
  bytes.remove_prefix(stream.CurrentPosition() + size);
  return transcoding_report{
      .file = {.name = message.name(),
               .bytes = std::move(*message.mutable_content()),
               .captured_ms = message.has_captured_ms() ? std::optional(message.captured_ms()) : std::nullopt,
               .headers = message.headers(),
               .continues = message.continues(),
               .unfinished = message.unfinished(),
               .with_next = message.with_next()},
      .failure = message.failure()};
}

}  // namespace touchline::ingest
