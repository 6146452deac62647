// Turns decoded pictures of one format into each rung's: progressive, upright, BT.709, and in square pixels.
#pragma once

#include <vector>

#include "ingest/ladder.h"
#include "pixels/base_encoding.h"
#include "transcoder/packet_source.h"

namespace touchline::ingest {

/// All that the filters depend on. A source can change any of it from one frame to the next.
struct picture_format {
  int width = 0;
  int height = 0;
  int pixel_format = 0;
  int aspect_across = 1;  // of a pixel
  int aspect_down = 1;
  AVColorSpace matrix = AVCOL_SPC_UNSPECIFIED;
  AVColorRange range = AVCOL_RANGE_UNSPECIFIED;
  bool fields = false;  // each picture is half of a frame
  orientation turned;
  model::video_range dynamic_range = model::sdr_range;

  static picture_format of(const AVFrame& picture, const stream_format& stream, orientation turned);
  /// Adds the size as it is displayed. Two fields count as one frame.
  void describe(source_info& source) const;
  bool operator==(const picture_format&) const = default;
};

/// Of each rung, and then of each one's clean base if it has that, which only those in H.264 do. A rung's
/// size is fixed by the source's first shape, and any later shape is fitted within it.
std::vector<pixels::base_encoding> encodings_of(const ladder& plan);

/// One frame for each of those.
using rung_frames = std::vector<av::frame>;

class picture_filter {
 public:
  picture_filter(const picture_format& format, const ladder& plan);

  [[nodiscard]] const picture_format& format() const { return format_; }
  /// Null at the end.
  void add(AVFrame* picture);
  /// Empty if there is none yet. Times are in microseconds.
  rung_frames take();

 private:
  picture_format format_;
  av::graph graph_;
  AVFilterContext* source_ = nullptr;
  std::vector<AVFilterContext*> sinks_;
  std::optional<std::int64_t> top_field_us_;  // of one that waits for its bottom field
};

}  // namespace touchline::ingest
