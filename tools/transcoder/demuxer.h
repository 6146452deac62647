// Opens the input, once, and gives the packets of the streams that are published. Each belongs to a *track*:
// the picture, or a commentary. A track whose stream has stopped takes the one that replaces it, as
// happens when a source restarts with other PIDs. Commentaries go by their language, or else keep the order
// of the programme map.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "ingest/input.h"
#include "ingest/source.h"
#include "transcoder/av.h"
#include "transcoder/codec_watch.h"
#include "transcoder/omissions.h"
#include "transcoder/rtmp_listener.h"

namespace touchline::ingest {

/// The commentaries follow it.
constexpr std::size_t picture_track = 0;

/// What a decoder needs. A track gets a new one when its stream or its codec changes.
struct stream_format {
  av::parameters codec;
  AVRational aspect{};    // of a pixel, if the container says
  int quarter_turns = 0;  // clockwise
};

struct source_packet {
  std::size_t track = 0;
  av::packet data;  // its times are in microseconds, and it has a duration
  std::shared_ptr<const stream_format> format;
};

/// Nothing for what the libraries give when they do not know, which may be a time base.
std::optional<frame_rate> plausible_rate(AVRational rate);

class demuxer {
 public:
  /// Blocks until the streams are known. There are `commentaries`, or if that is 0, one for each audio
  /// stream. Throws if the input cannot be read or has no video.
  demuxer(const input_options& input, std::size_t commentaries, omissions& left_out);

  /// Nothing at the end. Throws if the connection has been silent for so long that it must be dead.
  std::optional<source_packet> read();

  /// The end was a broken connection or a failed poll, and not the source's own.
  [[nodiscard]] bool was_cut_off() const { return cut_off_; }
  /// It can be read at any speed: it is a file with an end, or is generated.
  [[nodiscard]] bool is_recording() const { return recording_; }
  /// It asks for a playlist every so often, and so learns of a segment some time after it could have.
  [[nodiscard]] bool polls() const;
  /// Nothing if the picture has not started.
  [[nodiscard]] std::optional<frame_rate> rate() const { return rate_; }
  /// Of the audio streams that there were at the start.
  [[nodiscard]] const std::vector<std::string>& languages() const { return languages_; }

 private:
  struct track {
    int stream = -1;
    std::string language;  // the last that a stream of it has had
    std::shared_ptr<const stream_format> format;
    std::int64_t heard_us = 0;
  };

  av::input open(const input_options& input);
  bool playlist_has_ended();
  const AVInputFormat* read_options(const input_options& input, av::dictionary& options);
  void note_end(int result, std::int64_t waited_us);
  void limit_silence(const input_options& input, av::dictionary& options);
  void choose_streams(const input_options& input, std::size_t commentaries, int mapped_streams);
  [[nodiscard]] const AVStream* choose_picture() const;
  [[nodiscard]] bool is_of_another_programme(const AVStream& stream) const;
  [[nodiscard]] bool repeats_the_variants_sound(const AVStream& stream) const;
  [[nodiscard]] const AVProgram* programme_of(int stream) const;
  track* track_by_programme_map(const AVStream& stream);
  track* stopped_track_for(const AVStream& stream);
  void count_picture(AVPacket& data);
  track* track_of(const AVStream& stream);
  bool rewind();
  void start_afresh();

  input_options input_;
  omissions& left_out_;
  std::optional<rtmp_listener> rtmp_listener_;
  std::optional<codec_watch> codec_watch_;  // of live MPEG-TS
  av::input context_;
  std::vector<track> tracks_;
  std::vector<std::string> languages_;
  std::optional<frame_rate> rate_;
  bool recording_ = false;
  bool cut_off_ = false;
  std::optional<std::int64_t> max_silence_us_;  // of an input that has a connection
  int first_streams_ = 0;
  std::set<int> further_;  // of those first streams, the ones that have been heard with no track
  std::optional<std::int64_t> start_us_;  // that was asked for, until the input loops
  std::set<int> replaced_;                // streams that had a track, and may come back
  std::int64_t loops_ = 0;                // negative for ever
  std::int64_t skip_us_ = 0;
  std::optional<std::int64_t> remaining_us_;
};

}  // namespace touchline::ingest
