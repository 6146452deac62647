// Encodes every track, and gives the files for the origins: each track's own HLS files, or for parts, one
// multiplex. All are made in memory. The rungs are the first tracks, and the commentaries follow.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "ingest/multiplex_cutter.h"
#include "transcoder/picture_filter.h"

namespace touchline::ingest {

/// Of one frame of AAC.
constexpr int samples_a_frame = 1024;

class muxer {
 public:
  /// `first` gives each rung's size.
  muxer(ladder plan, const rung_frames& first, std::function<void(hls_file)> on_file);
  muxer(const muxer&) = delete;
  muxer& operator=(const muxer&) = delete;
  ~muxer() = default;

  /// `pts` counts frames or samples from 0, and has no holes. Tracks wait for each other, so all must go on.
  void add(std::size_t track, const AVFrame* frame);
  void finish();

 private:
  void add_rung(const rung& which, const AVFrame& first);
  void add_commentary();
  void add_track(av::codec encoder, av::dictionary& options);
  void set_up_files(av::dictionary& options);
  void set_up_multiplex(av::dictionary& options);
  void cut_multiplex();
  int close_file(AVIOContext* file);

  ladder plan_;
  std::function<void(hls_file)> on_file_;
  std::unique_ptr<AVFormatContext, decltype(&avformat_free_context)> context_{nullptr, avformat_free_context};
  std::vector<av::codec> encoders_;
  std::map<AVIOContext*, std::string> open_files_;
  std::optional<multiplex_cutter> cutter_;
};

}  // namespace touchline::ingest
