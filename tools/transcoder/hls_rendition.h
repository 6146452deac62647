// The packets of one media playlist. A demuxer reads one *run* of segments, and no state of FFmpeg's outlives
// it, so a new init, a discontinuity or a lost segment cannot confuse it. Segments of MPEG-TS that follow
// each other are one run, since a frame may span two. Any other segment is a whole file with its init.
#pragma once

#include <functional>

#include "transcoder/demuxer.h"
#include "transcoder/hls_fetcher.h"

namespace touchline::ingest {

class hls_rendition {
 public:
  /// Asked now and then while no segment is there.
  using patience = std::function<bool()>;

  hls_rendition(std::unique_ptr<hls_fetcher> fetcher, read_settings settings, track_choice tracks,
                omissions& left_out);

  /// Blocks for the first segment, and gives nothing if none comes. Throws if it cannot be read.
  std::optional<source_contents> open(patience keeps_waiting);
  /// Nothing at the end, or once it is not to wait any longer. Throws for input that is refused.
  std::optional<source_packet> read(patience keeps_waiting);

  [[nodiscard]] const hls_fetcher& fetcher() const { return *fetcher_; }
  [[nodiscard]] std::int64_t segment_us() const { return segment_.duration_us; }

 private:
  bool await_segment();
  void begin_run();
  void take_segment();
  int read_bytes(std::uint8_t* out, int size);
  std::int64_t seek(std::int64_t offset, int whence);
  void adjust(source_packet& packet);

  std::unique_ptr<hls_fetcher> fetcher_;
  read_settings settings_;  // for a run
  track_choice tracks_;
  omissions& left_out_;
  patience keeps_waiting_;
  fetched_segment segment_;  // at the start of a run, its bytes begin with its init
  std::optional<fetched_segment> next_;
  std::size_t position_ = 0;
  std::int64_t segment_at_ = 0;  // how many bytes of the run come before it
  /// By such a count. The demuxer reads ahead, so they wait for their segment's first picture.
  std::map<std::int64_t, std::vector<media::splice>> splices_;
  bool is_mpeg_ts_ = false;
  std::int64_t start_us_ = 0;  // of packed audio, whose frames have no times
  /// By track. They are kept from run to run while the segments follow, and so are the decoders.
  std::map<std::size_t, std::shared_ptr<const stream_format>> formats_;
  av::byte_stream bytes_;
  std::optional<demuxer> run_;
};

}  // namespace touchline::ingest
