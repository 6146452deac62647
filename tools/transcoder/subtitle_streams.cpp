#include "transcoder/subtitle_streams.h"

#include <absl/strings/str_replace.h>

#include <array>
#include <span>

#include "media/language.h"
#include "media/subtitles/ass.h"
#include "media/subtitles/files.h"
#include "media/track_listing.h"
#include "media/unsupported.h"

namespace touchline::ingest {
namespace {

/// For a cue that has no length, and that no other follows.
constexpr millis max_open_cue_ms = 6000;

/// FFmpeg has no decoder for these.
bool has_mp4_samples(const AVCodecParameters& codec) {
  return codec.codec_tag == MKTAG('s', 't', 'p', 'p') || codec.codec_tag == MKTAG('w', 'v', 't', 't');
}

model::track describe(const AVStream& stream) {
  const auto tag = [&stream](const char* name) {
    const AVDictionaryEntry* entry = av_dict_get(stream.metadata, name, nullptr, 0);
    return entry != nullptr ? entry->value : "";
  };
  model::track track;
  track.set_language(media::canonical_language(tag("language")));
  track.set_name(media::quotable(tag("title")));
  if ((stream.disposition & (AV_DISPOSITION_FORCED | AV_DISPOSITION_HEARING_IMPAIRED)) != 0) {
    track.set_role((stream.disposition & AV_DISPOSITION_FORCED) != 0 ? model::forced_role
                                                                     : model::caption_role);
  }
  return track;
}

/// Null unless it gives text, with each packet a whole cue.
av::codec open_decoder(const AVCodecParameters& codec) {
  const AVCodecDescriptor* known = avcodec_descriptor_get(codec.codec_id);
  const AVCodec* kind = avcodec_find_decoder(codec.codec_id);
  if (kind == nullptr || known == nullptr || (known->props & AV_CODEC_PROP_TEXT_SUB) == 0 ||
      codec.codec_id == AV_CODEC_ID_EIA_608) {
    return nullptr;
  }
  av::codec decoder(avcodec_alloc_context3(kind));
  decoder->pkt_timebase = av::microseconds;
  const bool opened = avcodec_parameters_to_context(decoder.get(), &codec) >= 0 &&
                      avcodec_open2(decoder.get(), nullptr, nullptr) >= 0;
  return opened ? std::move(decoder) : nullptr;
}

av::codec open_encoder(const AVCodecContext& decoder) {
  av::codec encoder(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_WEBVTT)));
  encoder->time_base = av::microseconds;
  encoder->subtitle_header = static_cast<std::uint8_t*>(av_mallocz(decoder.subtitle_header_size + 1));
  encoder->subtitle_header_size = decoder.subtitle_header_size;
  std::copy_n(decoder.subtitle_header, decoder.subtitle_header_size, encoder->subtitle_header);
  return avcodec_open2(encoder.get(), nullptr, nullptr) >= 0 ? std::move(encoder) : nullptr;
}

std::string to_webvtt(AVPacket& packet, AVCodecContext& decoder, AVCodecContext& encoder,
                      media::cue_list& list) {
  AVSubtitle decoded{};
  int has_cue = 0;
  std::array<std::uint8_t, media::max_cue_bytes> text{};
  int size = avcodec_decode_subtitle2(&decoder, &decoded, &has_cue, &packet);
  for (const AVSubtitleRect* each : std::span(decoded.rects, decoded.num_rects)) {
    if (each->ass != nullptr) {
      const std::string words = media::without_drawings(each->ass, list);
      std::copy_n(words.c_str(), words.size() + 1, each->ass);
    }
  }
  if (size >= 0) {
    size = has_cue != 0 && decoded.num_rects > 0
               ? avcodec_encode_subtitle(&encoder, text.data(), text.size(), &decoded)
               : 0;
  }
  avsubtitle_free(&decoded);
  media::require(size >= 0, "a cue cannot be converted");
  // The encoder writes these tags, and escapes nothing.
  const std::string escaped =
      absl::StrReplaceAll(std::string(text.begin(), text.begin() + size), {{"&", "&amp;"}, {"<", "&lt;"}});
  return absl::StrReplaceAll(escaped, {{"&lt;i>", "<i>"},
                                       {"&lt;/i>", "</i>"},
                                       {"&lt;b>", "<b>"},
                                       {"&lt;/b>", "</b>"},
                                       {"&lt;u>", "<u>"},
                                       {"&lt;/u>", "</u>"}});
}

std::string_view view_of(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

}  // namespace

bool subtitle_streams::open(const AVStream& stream) {
  const AVCodecParameters& codec = *stream.codecpar;
  if (codec.codec_type != AVMEDIA_TYPE_SUBTITLE && !has_mp4_samples(codec)) {
    return false;
  }
  if (streams_.contains(stream.index)) {
    return true;
  }
  opened found;
  if (!has_mp4_samples(codec) && codec.codec_id != AV_CODEC_ID_WEBVTT) {
    found.decoder = open_decoder(codec);
    found.encoder = found.decoder ? open_encoder(*found.decoder) : nullptr;
    if (!found.encoder) {
      return false;
    }
  }
  found.attributes = subtitle_attributes(describe(stream), attributes_);
  batches_.push_back({found.attributes});
  streams_[stream.index] = std::move(found);
  return true;
}

bool subtitle_streams::add(const AVStream& stream, AVPacket& packet) {
  if (!open(stream)) {
    return false;
  }
  const opened& own = streams_.at(stream.index);
  const bool is_open = packet.duration <= 0;  // as all text in FLV is
  const millis start_ms = packet.pts / 1000;
  const media::time_span when{start_ms, start_ms + (is_open ? max_open_cue_ms : packet.duration / 1000)};
  const std::string_view bytes = view_of(packet.data, packet.size);
  media::cue_list list;
  try {
    if (own.decoder) {
      list.add(when, to_webvtt(packet, *own.decoder, *own.encoder, list));
    } else if (has_mp4_samples(*stream.codecpar)) {
      media::read_subtitle_sample(bytes, when, list);
    } else {
      std::size_t size = 0;
      const std::uint8_t* settings = av_packet_get_side_data(&packet, AV_PKT_DATA_WEBVTT_SETTINGS, &size);
      list.add(when, bytes, view_of(settings, size));
    }
  } catch (const media::unsupported&) {
    list.left_out.insert(unreadable_subtitles);
  }
  left_out_.add_all(list.left_out);
  batches_.push_back({own.attributes, std::move(list.cues), is_open ? std::optional(start_ms) : std::nullopt,
                      when.end_ms - when.start_ms});
  return true;
}

}  // namespace touchline::ingest
