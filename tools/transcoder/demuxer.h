// Gives the packets of the input's streams that are published. Each belongs to a *track*:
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
#include "transcoder/container.h"
#include "transcoder/omissions.h"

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

  /// Nothing at the end. Throws as container::judge_end() does.
  std::optional<source_packet> read();

  /// The end was a broken connection or a failed poll, and not the source's own.
  [[nodiscard]] bool was_cut_off() const { return cut_off_; }
  [[nodiscard]] bool is_recording() const { return container_.is_recording(); }
  [[nodiscard]] bool polls() const { return container_.polls(); }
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

  void choose_streams(const input_options& input, std::size_t commentaries);
  [[nodiscard]] const AVStream* choose_picture() const;
  [[nodiscard]] bool is_of_another_programme(const AVStream& stream) const;
  [[nodiscard]] bool repeats_the_variants_sound(const AVStream& stream) const;
  [[nodiscard]] const AVProgram* programme_of(int stream) const;
  track* track_by_programme_map(const AVStream& stream);
  track* stopped_track_for(const AVStream& stream);
  void count_picture(AVPacket& data);
  track* track_of(const AVStream& stream);
  bool rewind();
  void follow_streams(const AVFormatContext& before);

  omissions& left_out_;
  container container_;
  std::vector<track> tracks_;
  std::vector<std::string> languages_;
  std::optional<frame_rate> rate_;
  bool cut_off_ = false;
  int first_streams_ = 0;
  std::set<int> further_;  // of those first streams, the ones that have been heard with no track
  std::optional<std::int64_t> start_us_;  // that was asked for, until the input loops
  std::set<int> replaced_;                // streams that had a track, and may come back
  std::int64_t loops_;                    // that remain
  std::optional<std::int64_t> remaining_us_;
};

}  // namespace touchline::ingest
