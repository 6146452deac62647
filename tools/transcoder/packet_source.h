// An open input, as the packets of the streams that are published. Each belongs to a *track*: the picture, or
// a commentary.
#pragma once

#include <optional>
#include <vector>

#include "ingest/source.h"
#include "ingest/subtitle_queue.h"
#include "media/splice.pb.h"
#include "transcoder/av.h"
#include "transcoder/orientation.h"

namespace touchline::ingest {

/// The commentaries follow it.
constexpr std::size_t picture_track = 0;

/// What a decoder needs. A track gets a new one when its stream or its codec changes.
struct stream_format {
  av::parameters codec;
  AVRational aspect{};  // of a pixel, if the container says
  orientation turned;
};

struct source_packet {
  std::size_t track = 0;
  av::packet data;  // its times are in microseconds, and it has a duration
  std::shared_ptr<const stream_format> format;
  /// Of a source that is polled: a monotonic time before which it could not have been fetched.
  std::optional<std::int64_t> offered_us;
  std::int64_t segment_us = 0;  // the length of what was offered then
  /// Of a picture: those that have been read since the last one. They have its timestamps.
  std::vector<subtitle_batch> subtitles;
  /// Likewise, but their times are from its presentation time.
  std::vector<media::splice> splices;
};

/// What it held when it was opened.
struct source_contents {
  std::optional<frame_rate> rate;  // nothing if the picture had not started
  std::vector<sound_label> sounds;
  bool is_recording = false;  // it can be read at any speed: it has an end, or is generated
};

class packet_source {
 public:
  virtual ~packet_source() = default;

  [[nodiscard]] virtual const source_contents& contents() const = 0;
  /// Nothing once reading has stopped. Throws for input that is refused.
  virtual std::optional<source_packet> read() = 0;
  /// After that: it is a recording, and says that it has more than could be read.
  [[nodiscard]] virtual bool lacks_its_end() const = 0;
  /// After that: why, as an error of FFmpeg's.
  [[nodiscard]] virtual int cause() const { return AVERROR_EOF; }
};

}  // namespace touchline::ingest
