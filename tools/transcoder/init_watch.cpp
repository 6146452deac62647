#include "transcoder/init_watch.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "media/boxes.h"
#include "media/fmp4.h"

namespace touchline::ingest {
namespace {

/// FFmpeg reads no more of a section.
constexpr std::size_t max_init_bytes = std::size_t{1} << 20;

/// Up to the end of its `moov` box. Empty if media comes first, or it is not MP4.
std::string read_section(std::string header, AVIOContext& rest) {
  for (std::string section; header.size() == init_watch::header_bytes;
       header = av::read_bytes(rest, init_watch::header_bytes)) {
    const std::size_t size = media::field_reader(header).u32();
    if (size < header.size() || section.size() + size > max_init_bytes || header.ends_with("moof") ||
        header.ends_with("mdat")) {
      break;
    }
    section += header + av::read_bytes(rest, size - header.size());
    if (header.ends_with("moov")) {
      return section;
    }
  }
  return "";
}

struct unread_bytes {
  std::string_view bytes;

  int read(std::uint8_t* out, int size) {
    const std::size_t count = bytes.copy(reinterpret_cast<char*>(out), size);
    bytes.remove_prefix(count);
    return count == 0 ? AVERROR_EOF : static_cast<int>(count);
  }
};

/// What reading its segments depends on. Dates, bit rates and names may differ between two runs of an
/// encoder.
std::string settings_of(std::string_view section) {
  unread_bytes source{section};
  const av::byte_stream bytes = av::read_through<&unread_bytes::read>(source);
  AVFormatContext* opened = avformat_alloc_context();
  opened->pb = bytes.get();
  if (avformat_open_input(&opened, nullptr, av_find_input_format("mp4"), nullptr) < 0) {
    return "";
  }
  const av::input context(opened);
  std::string settings =
      std::to_string(media::read_init(section).value_or(media::init_info{}).default_sample_duration);
  for (const AVStream* stream : std::span(context->streams, context->nb_streams)) {
    const AVCodecParameters& codec = *stream->codecpar;
    settings +=
        fmt::format(" {} {} {} {} {}", stream->id, stream->time_base.den, avcodec_get_name(codec.codec_id),
                    codec.sample_rate, fmt::join(std::span(codec.extradata, codec.extradata_size), ","));
  }
  return settings;
}

}  // namespace

void init_watch::examine(playlist which, std::string head, AVIOContext& rest) {
  const std::string section = read_section(std::move(head), rest);
  if (const std::string settings = section.empty() || rest.error < 0 ? "" : settings_of(section);
      !settings.empty()) {
    changed_ |= settings_.try_emplace(which, settings).first->second != settings;
  }
}

}  // namespace touchline::ingest
