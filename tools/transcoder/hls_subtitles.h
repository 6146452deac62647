// The cues of one playlist of subtitles. The picture of a live source waits only a moment for them.
#pragma once

#include "ingest/subtitle_queue.h"
#include "transcoder/hls_fetcher.h"

namespace touchline::ingest {

class hls_subtitles {
 public:
  hls_subtitles(std::string attributes, std::unique_ptr<hls_fetcher> fetcher, omissions& left_out)
      : attributes_(std::move(attributes)), fetcher_(std::move(fetcher)), left_out_(left_out) {}

  /// A live source has a new segment of pictures, whose subtitles are likely to be listed too.
  void expect_more();
  /// Adds what has come. Of a recording, that is what starts within the picture that has been read.
  void read(std::int64_t picture_us, std::vector<subtitle_batch>& into);

 private:
  std::string attributes_;
  std::unique_ptr<hls_fetcher> fetcher_;
  omissions& left_out_;
  std::int64_t wait_until_us_ = 0;
  bool announced_ = false;
  std::int64_t read_us_ = 0;
};

}  // namespace touchline::ingest
