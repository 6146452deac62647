#include "transcoder/dash_check.h"

#include <fmt/format.h>

#include <span>

#include "media/dash_manifest.h"
#include "transcoder/file_client.h"
#include "transcoder/sound_labels.h"

namespace touchline::ingest {

void check_dash(AVFormatContext& opened, const read_settings& settings, omissions& left_out) {
  const input_options& input = settings.input;
  const auto refuse = [&input](std::string_view cause) {
    throw std::runtime_error(fmt::format("{} {}", input.shown(), cause));
  };
  if (opened.duration <= 0) {
    refuse(
        "is live DASH, of which FFmpeg repeats and skips segments. Give the source's HLS playlist, or send "
        "it by SRT or RTMP");
  }
  const fetched_file manifest = file_client(settings).get(settings.location);  // FFmpeg keeps no copy
  av::check(manifest.error, fmt::format("read {} again", input.shown()));
  const media::segment_list_features lists = media::read_segment_lists(manifest.bytes);
  if (lists.byte_ranges && (lists.start_number || !input.scheme().starts_with("http"))) {
    refuse(
        "lists byte ranges of a single file, which FFmpeg misreads. Delete its SegmentList elements, and "
        "each file is read whole");
  }
  if (lists.start_number) {
    refuse(
        "has a startNumber in a SegmentList, and FFmpeg would skip that many segments. Delete that "
        "attribute");
  }
  if (const auto representations = media::read_manifest(manifest.bytes)) {
    for (const media::dash_representation& each : *representations) {
      left_out.add_all(each.files.left_out);
      for (AVStream* stream : std::span(opened.streams, opened.nb_streams)) {
        const AVDictionaryEntry* id = av_dict_get(stream->metadata, "id", nullptr, 0);
        if (id != nullptr && id->value == each.id) {
          set_role(*stream, each.listed.track);
        }
      }
    }
  }
}

}  // namespace touchline::ingest
