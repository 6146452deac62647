// Chooses a container's streams for the tracks. A track whose stream has stopped takes the one that replaces
// it, as happens when a source restarts with other PIDs. Commentaries go by their language, or else keep the
// order of the programme map.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "transcoder/container.h"
#include "transcoder/cue_stream.h"
#include "transcoder/mp4_cues.h"
#include "transcoder/omissions.h"
#include "transcoder/packet_source.h"
#include "transcoder/read_settings.h"
#include "transcoder/subtitle_streams.h"

namespace touchline::ingest {

struct track_choice {
  wanted_commentaries commentaries;
  bool has_picture = true;  // unlike an HLS rendition of sound
};

/// Nothing for what the libraries give when they do not know, which may be a time base.
std::optional<frame_rate> plausible_rate(AVRational rate);

class demuxer final : public packet_source {
 public:
  /// Blocks until the streams are known. Throws if the input cannot be read, or lacks its picture.
  demuxer(av::input opened, const read_settings& settings, const track_choice& choice, omissions& left_out,
          mp4_cues* cue_boxes = nullptr);

  /// Pictures before that much of the input are decoded, but not shown.
  void show_from(std::int64_t skip_us);

  [[nodiscard]] const source_contents& contents() const override { return contents_; }
  std::optional<source_packet> read() override;
  [[nodiscard]] bool lacks_its_end() const override { return container_.lacks_its_end(); }
  [[nodiscard]] int cause() const override { return container_.cause(); }

 private:
  struct track {
    int stream = -1;
    sound_label label;  // the last that a stream of it has had
    std::shared_ptr<const stream_format> format;
    std::int64_t heard_us = 0;
  };

  void choose_picture(const input_options& input);
  std::vector<const AVStream*> find_sounds();
  void choose_sounds(const input_options& input, const wanted_commentaries& wanted);
  [[nodiscard]] bool is_of_another_programme(const AVStream& stream) const;
  [[nodiscard]] const AVProgram* programme_of(int stream) const;
  track* track_by_programme_map(const AVStream& stream);
  track* stopped_track_for(const AVStream& stream);
  void prepare_picture(AVPacket& data);
  track* track_of(const AVStream& stream);
  bool rewind();
  void follow_streams(const AVFormatContext& before);

  omissions& left_out_;
  container container_;
  subtitle_streams subtitles_{left_out_};
  cue_stream cues_{left_out_};
  mp4_cues* cue_boxes_;
  std::vector<track> tracks_;
  source_contents contents_;
  int first_streams_ = 0;
  std::set<int> further_;  // of those first streams, the ones that have been heard with no track
  std::optional<std::int64_t> start_us_;  // that was asked for, until the input loops
  std::set<int> replaced_;                // streams that had a track, and may come back
  std::int64_t loops_;                    // that remain
  std::int64_t skip_us_;
};

}  // namespace touchline::ingest
