#include "transcoder/demuxer.h"

extern "C" {
#include <libavutil/opt.h>
#include <libavutil/time.h>
}

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>
#include <utility>

#include "transcoder/key_frame.h"
#include "transcoder/picture_losses.h"
#include "transcoder/sound_labels.h"

namespace touchline::ingest {
namespace {

using av::is_picture;
using av::is_sound;

/// A track that has had nothing for this long can take another stream.
constexpr std::int64_t stopped_after_us = 1'000'000;
constexpr std::uint32_t scte35_stream_type = 0x86;

/// FLV's header announces sound, whose stream does not exist until its first packet.
bool awaits_sound(AVFormatContext& context) {
  constexpr std::int64_t flv_has_audio = 4;
  std::int64_t missing = 0;
  return av_opt_get_int(&context, "missing_streams", AV_OPT_SEARCH_CHILDREN, &missing) >= 0 &&
         (missing & flv_has_audio) != 0;
}

std::string omission_of(const AVStream& stream) {
  const AVCodecID codec = stream.codecpar->codec_id;
  switch (stream.codecpar->codec_type) {
    case AVMEDIA_TYPE_VIDEO:
      return further_video;
    case AVMEDIA_TYPE_AUDIO:
      return further_sound;
    case AVMEDIA_TYPE_SUBTITLE:
      return fmt::format("subtitles ({})", avcodec_get_name(codec));
    case AVMEDIA_TYPE_ATTACHMENT:
      return "attached files";
    default:
      break;
  }
  if (cue_stream::has_cues(stream)) {
    return "SCTE-35 cues that are not the picture's";
  }
  // FFmpeg gives none of their packets.
  if (stream.codecpar->codec_tag == scte35_stream_type) {
    return "SCTE-35 cues whose programme has no CUEI descriptor";
  }
  return codec == AV_CODEC_ID_NONE ? "timecode or unknown data"
                                   : fmt::format("data ({})", avcodec_get_name(codec));
}

std::shared_ptr<const stream_format> format_of(const AVStream& stream) {
  auto format = std::make_shared<stream_format>();
  format->codec.reset(avcodec_parameters_alloc());
  av::check(avcodec_parameters_copy(format->codec.get(), stream.codecpar), "describe a stream");
  // A container's figure overrides the codec's only if they differ, so that the codec's can change later.
  if (av_cmp_q(stream.sample_aspect_ratio, stream.codecpar->sample_aspect_ratio) != 0) {
    format->aspect = stream.sample_aspect_ratio;
  }
  format->turned = orientation::of(av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, nullptr));
  return format;
}

}  // namespace

std::optional<frame_rate> plausible_rate(AVRational rate) {
  constexpr double max_frames_a_second = 300;
  return rate.num > 0 && rate.den > 0 && av_q2d(rate) <= max_frames_a_second
             ? std::optional(frame_rate{rate.num, rate.den})
             : std::nullopt;
}

demuxer::demuxer(av::input opened, const read_settings& settings, const track_choice& choice,
                 omissions& left_out, mp4_cues* cue_boxes)
    : left_out_(left_out),
      container_(std::move(opened), settings.input, left_out),
      cue_boxes_(cue_boxes),
      tracks_(1),
      contents_{.is_recording = container_.is_recording()},
      first_streams_(static_cast<int>(container_->nb_streams)),
      loops_(settings.loops),
      skip_us_(settings.skip_us) {
  if (choice.has_picture) {
    choose_picture(settings.input);
  }
  choose_sounds(settings.input, choice.commentaries);
  if (skip_us_ != 0 && !rewind()) {
    throw std::runtime_error(fmt::format("ffmpeg cannot seek in {}", settings.input.shown()));
  }
  show_from(skip_us_);
}

void demuxer::show_from(std::int64_t skip_us) {
  start_us_ = skip_us != 0 ? std::optional(container_.start_us() + skip_us) : std::nullopt;
}

const AVProgram* demuxer::programme_of(int stream) const {
  return av_find_program_from_stream(container_.get(), nullptr, stream);
}

/// The first. Of DASH's representations, the largest.
void demuxer::choose_picture(const input_options& input) {
  AVStream* best = nullptr;
  for (AVStream* stream : std::span(container_->streams, container_->nb_streams)) {
    if (is_picture(*stream) &&
        (best == nullptr || (container_.is("dash") && stream->codecpar->height > best->codecpar->height))) {
      best = stream;
    }
  }
  if (best == nullptr) {
    throw std::runtime_error(fmt::format("{} has no video", input.shown()));
  }
  if (best->codecpar->codec_id == AV_CODEC_ID_NONE && container_.is("flv,live_flv")) {
    throw std::runtime_error(fmt::format(
        "{} is FLV with a later codec than H.264, such as HEVC, which cannot be read. Use MPEG-TS or MP4",
        input.shown()));
  }
  tracks_[picture_track].stream = best->index;
  contents_.rate = plausible_rate(av_guess_frame_rate(container_.get(), best, nullptr));
  note_losses(*best, left_out_);
}

/// It goes with a picture, but not with the one that is published.
bool demuxer::is_of_another_programme(const AVStream& stream) const {
  bool has_picture = false;
  for (AVProgram* programme = nullptr;
       (programme = av_find_program_from_stream(container_.get(), programme, stream.index)) != nullptr;) {
    for (const unsigned index : std::span(programme->stream_index, programme->nb_stream_indexes)) {
      if (std::cmp_equal(index, tracks_[picture_track].stream)) {
        return false;
      }
      has_picture = has_picture || is_picture(*container_->streams[index]);
    }
  }
  return has_picture;
}

/// Those that go with the picture. Any other stream of picture or sound is reported by its first packet.
std::vector<const AVStream*> demuxer::find_sounds() {
  const int picture = tracks_[picture_track].stream;
  std::vector<const AVStream*> sounds;
  // Probing adds each version of a programme map to the last. So a picture that it adds after a picture and
  // its sound is of a later version, as is all that follows.
  bool is_later = false;
  for (AVStream* stream : std::span(container_->streams, container_->nb_streams)) {
    is_later = is_later || (is_picture(*stream) && stream->index >= container_.mapped_streams() &&
                            stream->index > picture && !sounds.empty() &&
                            programme_of(stream->index) != nullptr && !is_of_another_programme(*stream));
    if (is_later || is_picture(*stream) || (picture >= 0 && is_of_another_programme(*stream))) {
      stream->discard = container_.is("dash") && stream->index != picture ? AVDISCARD_ALL : stream->discard;
    } else if (is_sound(*stream)) {
      sounds.push_back(stream);
    } else if (stream->codecpar->codec_type != AVMEDIA_TYPE_VIDEO && !cue_stream::has_cues(*stream) &&
               (picture < 0 || !subtitles_.open(*stream))) {
      left_out_.add(omission_of(*stream));
    }
  }
  return sounds;
}

void demuxer::choose_sounds(const input_options& input, const wanted_commentaries& wanted) {
  const std::vector<const AVStream*> sounds = find_sounds();
  for (const AVStream* stream : sounds) {
    contents_.sounds.push_back(label_of(*stream));
  }
  if (awaits_sound(*container_) && input.is_always_live()) {
    contents_.sounds.emplace_back();
  }
  const std::vector<sound_label> labels = wanted.value_or(contents_.sounds);
  for (const sound_label& label : labels) {
    tracks_.push_back({.label = label});
  }
  const auto commentaries = match_commentaries(labels, contents_.sounds);
  for (std::size_t index = 0; index < sounds.size(); ++index) {
    if (commentaries[index]) {
      tracks_[picture_track + 1 + *commentaries[index]] = {sounds[index]->index, contents_.sounds[index]};
    }
  }
}

/// Streams that are new in a programme map take the tracks that have left it.
demuxer::track* demuxer::track_by_programme_map(const AVStream& stream) {
  const AVProgram* programme = programme_of(stream.index);
  if (programme == nullptr) {
    return nullptr;
  }
  const auto has_left = [this](const track& each) { return programme_of(each.stream) == nullptr; };
  if (is_picture(stream)) {
    return has_left(tracks_[picture_track]) ? &tracks_[picture_track] : nullptr;
  }
  std::vector<track*> vacated;
  std::vector<sound_label> wanted;
  for (track& each : std::span(tracks_).subspan(picture_track + 1) | std::views::filter(has_left)) {
    vacated.push_back(&each);
    wanted.push_back(each.label);
  }
  std::vector<sound_label> added;
  std::optional<std::size_t> own;
  for (const unsigned index : std::span(programme->stream_index, programme->nb_stream_indexes)) {
    const AVStream* each = container_->streams[index];
    if (is_sound(*each) && !further_.contains(each->index) &&
        std::ranges::count(tracks_, each->index, &track::stream) == 0) {
      own = each == &stream ? added.size() : own;
      added.push_back(label_of(*each));
    }
  }
  const std::optional<std::size_t> place = own ? match_commentaries(wanted, added)[*own] : std::nullopt;
  return place ? vacated[*place] : nullptr;
}

/// For a stream of which no programme map says what it replaces.
demuxer::track* demuxer::stopped_track_for(const AVStream& stream) {
  const auto found = std::ranges::find_if(tracks_, [&](const track& each) {
    const bool of_its_kind = &each == &tracks_[picture_track] ? is_picture(stream) : is_sound(stream);
    const bool map_decides = programme_of(stream.index) != nullptr && programme_of(each.stream) == nullptr;
    return of_its_kind && !map_decides && may_fill(each.label, label_of(stream)) &&
           (each.stream < 0 || av_gettime_relative() - each.heard_us > stopped_after_us);
  });
  return found == tracks_.end() ? nullptr : &*found;
}

demuxer::track* demuxer::track_of(const AVStream& stream) {
  const auto own = std::ranges::find(tracks_, stream.index, &track::stream);
  track* found = own == tracks_.end() ? nullptr : &*own;
  if (found == nullptr && !further_.contains(stream.index)) {
    found = track_by_programme_map(stream);
  }
  if (found == nullptr && (stream.index >= first_streams_ || replaced_.contains(stream.index))) {
    found = stopped_track_for(stream);
  } else if (found == nullptr) {
    further_.insert(stream.index);
  }
  if (found == nullptr) {
    return nullptr;
  }
  if (found->stream != stream.index) {
    replaced_.insert(std::exchange(found->stream, stream.index));
    found->format.reset();
    found->label = is_sound(stream) ? completed(found->label, label_of(stream)) : found->label;
  }
  if (!found->format || found->format->codec->codec_id != stream.codecpar->codec_id) {
    found->format = format_of(stream);
  }
  found->heard_us = av_gettime_relative();
  return found;
}

bool demuxer::rewind() {
  if (cue_boxes_ != nullptr) {
    cue_boxes_->note_seek();
  }
  const std::int64_t start_us = container_.start_us() + skip_us_;
  // MPEG-TS is searched by decoding time, and its first picture is decoded before the stream's start.
  std::int64_t target_us = skip_us_ == 0 ? start_us - AV_TIME_BASE : start_us;
  if (skip_us_ != 0 && contents_.is_recording && container_.is("mpegts,mpeg")) {
    target_us =
        key_frame_before_us(*container_, *container_->streams[tracks_[picture_track].stream], start_us);
  }
  return avformat_seek_file(container_.get(), -1, INT64_MIN, target_us, target_us, 0) >= 0 ||
         avformat_seek_file(container_.get(), -1, INT64_MIN, start_us, start_us, 0) >= 0;
}

/// Each track keeps its PID.
void demuxer::follow_streams(const AVFormatContext& before) {
  const std::span streams(container_->streams, container_->nb_streams);
  for (track& each : tracks_) {
    const auto same = each.stream < 0
                          ? streams.end()
                          : std::ranges::find(streams, before.streams[each.stream]->id, &AVStream::id);
    const bool suits =
        same != streams.end() && (&each == &tracks_[picture_track] ? is_picture(**same) : is_sound(**same));
    each.stream = suits ? (*same)->index : -1;
    each.format.reset();
  }
  first_streams_ = 0;
  replaced_.clear();
  further_.clear();
}

/// A seek ends at a key frame. The pictures from there to the start are decoded, but not shown.
void demuxer::prepare_picture(AVPacket& data) {
  data.duration =
      data.duration > 0 ? data.duration : std::llround(1e6 / contents_.rate.value_or(frame_rate{}).value());
  if (start_us_ && data.pts != AV_NOPTS_VALUE && data.pts + (data.duration / 2) < *start_us_) {
    data.flags |= AV_PKT_FLAG_DISCARD;
  } else if (start_us_ && data.dts >= *start_us_) {
    start_us_.reset();
  }
}

std::optional<source_packet> demuxer::read() {
  for (bool rewound = false;;) {
    av::packet data = container_.read();
    if (!data) {
      if (const av::input before = container_.start_afresh()) {
        follow_streams(*before);
      } else if (loops_ != 0 && container_.can_loop() && !std::exchange(rewound, true) && rewind()) {
        --loops_;
        start_us_.reset();
      } else {
        return std::nullopt;
      }
      continue;
    }
    const AVStream& stream = *container_->streams[data->stream_index];
    if (!is_picture(stream) && !is_sound(stream) && tracks_[picture_track].stream >= 0 &&
        !is_of_another_programme(stream) && (cues_.add(stream, *data) || subtitles_.add(stream, *data))) {
      continue;
    }
    const track* owner = track_of(stream);
    if (owner == nullptr) {
      if ((stream.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0 && !replaced_.contains(stream.index)) {
        left_out_.add(omission_of(stream));
      }
      continue;
    }
    source_packet packet{.track = static_cast<std::size_t>(owner - tracks_.data()),
                         .data = std::move(data),
                         .format = owner->format};
    if (is_picture(stream)) {
      prepare_picture(*packet.data);
      packet.subtitles = subtitles_.take();
      packet.splices = cue_boxes_ != nullptr ? cue_boxes_->take_for(*packet.data, left_out_)
                                             : cues_.take_for(*packet.data);
    }
    return packet;
  }
}

}  // namespace touchline::ingest
