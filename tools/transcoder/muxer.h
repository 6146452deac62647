// Encodes every track, and gives the files for the origins: each track's own, or for parts, one multiplex.
// The rungs are the first tracks, and the commentaries follow. Any clean bases come last, and travel inside
// their rungs' files (pixels/further_bases.h).
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "ingest/hls_file.h"
#include "transcoder/fragment_writer.h"
#include "transcoder/picture_filter.h"

namespace touchline::ingest {

struct segment_plan {
  std::int64_t index = -1;
  std::int64_t first_frame = 0;  // of the output
  std::int64_t frames = 0;
  std::string source_frame;        // names the first in a live source, and each that follows a splice
  bool parts_stand_alone = false;  // each starts with a key frame, and so can follow another encoder's

  [[nodiscard]] std::int64_t end_frame() const { return first_frame + frames; }
};

class muxer {
 public:
  /// The plan is null unless the file starts a segment.
  using file_callback = std::function<void(hls_file, const segment_plan*)>;

  /// `first` gives each rung's size.
  muxer(ladder plan, const rung_frames& first, file_callback on_file);

  /// Before its first frame.
  void begin_segment(const segment_plan& next);
  /// Of the segment that was begun last. One in parts is on its way, and keeps the name that it has.
  void extend_name(std::string_view more);
  /// Before that frame is added. See media/filler.h.
  void mark_filler(std::int64_t frame) { unsent_filler_.push_back(frame); }
  void mark_muted(std::size_t track, std::int64_t pts) { unsent_muted_[track].push_back(pts); }
  /// `pts` counts frames or samples from 0, and has no holes. Tracks wait for each other, so all must go on.
  void add(std::size_t track, AVFrame* frame);
  /// The track that takes the frame at that place in rung_frames.
  [[nodiscard]] std::size_t track_of_picture(std::size_t index) const {
    return index < plan_.rungs.size() ? index : index + plan_.commentaries.size();
  }
  void finish();

 private:
  void add_rung(const rung& which, const pixels::base_encoding& encoding, const AVFrame& first);
  void add_commentary(bool surround);
  void add_track(av::codec encoder, av::dictionary& options);
  void add_writers(std::span<const av::codec> encoders, std::deque<fragment_writer>& to) const;
  void write(std::size_t track, av::packet packet);
  /// With its clean base.
  std::string cut_file(std::size_t file, std::int64_t end_frame);
  [[nodiscard]] bool is_key_frame(std::int64_t frame) const;
  /// Where the part or the whole segment that is due next ends.
  [[nodiscard]] std::int64_t next_cut() const;
  /// The tracks that have been muted before that frame.
  std::set<std::size_t> take_muted(std::int64_t end_frame);
  void send_for_each_track(const std::function<hls_file(std::size_t track)>& make);
  void cut(std::int64_t end_frame, bool is_last);

  ladder plan_;
  file_callback on_file_;
  std::vector<av::codec> encoders_;
  std::deque<fragment_writer> writers_;        // one for each track, or one for all
  std::deque<fragment_writer> clean_writers_;  // likewise, of the rungs
  std::deque<segment_plan> unsent_;
  std::vector<std::int64_t> unsent_filler_;
  std::map<std::size_t, std::vector<std::int64_t>> unsent_muted_;  // by track
  std::int64_t frames_ = 0;
  std::int64_t sent_frames_ = 0;
  std::int64_t last_sent_index_ = -1;
};

}  // namespace touchline::ingest
