// Passes live FLV on to a demuxer, without what ingest/flv_filter.h takes out.
#pragma once

#include "ingest/flv_filter.h"
#include "transcoder/av.h"
#include "transcoder/omissions.h"

namespace touchline::ingest {

class flv_watch {
 public:
  /// `source` is at its first tag.
  flv_watch(AVIOContext& source, omissions& left_out);
  flv_watch(const flv_watch&) = delete;
  flv_watch& operator=(const flv_watch&) = delete;
  ~flv_watch() = default;

  /// For a demuxer to read. It fails at a picture that is refused.
  [[nodiscard]] AVIOContext* stream() const { return stream_.get(); }
  /// Throws if it has.
  void check() const;

 private:
  int read(std::uint8_t* out, int size);

  AVIOContext& source_;
  omissions& left_out_;
  flv_filter filter_;
  std::string tags_;
  av::byte_stream stream_ = av::read_through<&flv_watch::read>(*this);
};

}  // namespace touchline::ingest
