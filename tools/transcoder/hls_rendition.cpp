#include "transcoder/hls_rendition.h"

#include <utility>

#include "media/boxes.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

using namespace std::string_view_literals;

constexpr char mpeg_ts_sync_byte = 0x47;
/// None of these opens any other file.
constexpr const char* segment_formats = "mpegts,mov,aac,ac3,eac3,mp3";

/// From the ID3 tag with which packed audio begins (RFC 8216, 3.4). 0 for other segments.
std::int64_t packed_start_us(std::string_view segment) {
  constexpr std::string_view owner = "com.apple.streaming.transportStreamTimestamp\0"sv;
  const std::size_t at = segment.starts_with("ID3") ? segment.find(owner) : std::string_view::npos;
  if (at == std::string_view::npos) {
    return 0;
  }
  const std::uint64_t ticks = media::field_reader(segment).skip(at + owner.size()).number(8) & 0x1'ffff'ffff;
  return av_rescale(static_cast<std::int64_t>(ticks), AV_TIME_BASE, 90'000);
}

}  // namespace

hls_rendition::hls_rendition(std::unique_ptr<hls_fetcher> fetcher, read_settings settings,
                             track_choice tracks, omissions& left_out)
    : fetcher_(std::move(fetcher)),
      settings_(std::move(settings)),
      tracks_(std::move(tracks)),
      left_out_(left_out) {
  settings_.skip_us = settings_.loops = 0;  // the fetcher sees to those
  settings_.library_options["format_whitelist"] = segment_formats;
}

std::optional<source_contents> hls_rendition::open(patience keeps_waiting) {
  keeps_waiting_ = std::move(keeps_waiting);
  if (!await_segment()) {
    return std::nullopt;
  }
  begin_run();
  source_contents contents = run_->contents();
  contents.is_recording = fetcher_->is_recording();
  tracks_.commentaries = commentaries_after(tracks_.commentaries, contents.sounds);
  return contents;
}

std::optional<source_packet> hls_rendition::read(patience keeps_waiting) {
  keeps_waiting_ = std::move(keeps_waiting);
  for (;;) {
    if (std::optional<source_packet> packet = run_ ? run_->read() : std::nullopt) {
      adjust(*packet);
      return packet;
    }
    run_.reset();
    if (!await_segment()) {
      break;
    }
    try {
      begin_run();
    } catch (const std::runtime_error& error) {
      log::warn("a segment of the input is skipped", {{"cause", error.what()}});
    }
  }
  if (fetcher_->is_over() && !fetcher_->refusal().empty()) {
    throw std::runtime_error(fetcher_->refusal());
  }
  return std::nullopt;
}

bool hls_rendition::await_segment() {
  while (!next_ && !fetcher_->is_over() && (fetcher_->has_more() || keeps_waiting_())) {
    next_ = fetcher_->take();
  }
  return next_.has_value();
}

void hls_rendition::take_segment() {
  segment_ = *std::exchange(next_, std::nullopt);
  position_ = 0;
  if (tracks_.has_picture && !segment_.splices.empty()) {
    splices_[segment_at_] = std::move(segment_.splices);
  }
}

void hls_rendition::begin_run() {
  segment_at_ = 0;
  splices_.clear();
  take_segment();
  segment_.bytes.insert(0, segment_.init);
  is_mpeg_ts_ = segment_.bytes.starts_with(mpeg_ts_sync_byte);
  start_us_ = packed_start_us(segment_.bytes);
  if (!segment_.follows) {
    formats_.clear();
  }
  bytes_ = av::read_through<&hls_rendition::read_bytes>(*this);
  if (!is_mpeg_ts_) {  // without seeking, MP4's tracks would come one after the other
    bytes_->seek = [](void* self, std::int64_t offset, int whence) {
      return static_cast<hls_rendition*>(self)->seek(offset, whence);
    };
    bytes_->seekable = AVIO_SEEKABLE_NORMAL;
  }
  av::dictionary options(settings_.library_options);
  av_dict_parse_string(options.get(), settings_.library_options["seg_format_options"].c_str(), "=", ":", 0);
  AVFormatContext* opened = avformat_alloc_context();
  opened->pb = bytes_.get();
  av::check(avformat_open_input(&opened, nullptr, nullptr, options.get()),
            "read a segment of " + settings_.input.shown());
  run_.emplace(av::input(opened), settings_, tracks_, left_out_);
  run_->show_from(segment_.skip_us);
}

int hls_rendition::read_bytes(std::uint8_t* out, int size) {
  if (position_ == segment_.bytes.size()) {
    if (!is_mpeg_ts_ || !await_segment() || !next_->follows) {
      return AVERROR_EOF;
    }
    segment_at_ += std::ssize(segment_.bytes);
    take_segment();
  }
  const std::size_t count = segment_.bytes.copy(reinterpret_cast<char*>(out), size, position_);
  position_ += count;
  return static_cast<int>(count);
}

std::int64_t hls_rendition::seek(std::int64_t offset, int whence) {
  if (whence == AVSEEK_SIZE) {
    return std::ssize(segment_.bytes);
  }
  if (whence != SEEK_SET || offset < 0 || offset > std::ssize(segment_.bytes)) {
    return AVERROR(EINVAL);
  }
  position_ = static_cast<std::size_t>(offset);
  return offset;
}

void hls_rendition::adjust(source_packet& packet) {
  packet.offered_us = segment_.offered_us;
  packet.segment_us = segment_.duration_us;
  av::shift(*packet.data, start_us_);
  while (packet.track == picture_track && !splices_.empty() && splices_.begin()->first <= packet.data->pos) {
    std::ranges::move(splices_.extract(splices_.begin()).mapped(), std::back_inserter(packet.splices));
  }
  if (!is_mpeg_ts_) {
    packet.format = formats_.try_emplace(packet.track, packet.format).first->second;
  }
}

}  // namespace touchline::ingest
