// The cues of one playlist of subtitles. The picture of a live source never waits for them.
#pragma once

#include "ingest/subtitle_aligner.h"
#include "ingest/subtitle_queue.h"
#include "transcoder/hls_fetcher.h"

namespace touchline::ingest {

class hls_subtitles {
 public:
  hls_subtitles(std::string attributes, std::unique_ptr<hls_fetcher> fetcher, omissions& left_out)
      : attributes_(std::move(attributes)), fetcher_(std::move(fetcher)), left_out_(left_out) {}

  /// Adds what has come. Of a recording, that is what starts within the picture that has been read.
  void read(const subtitle_aligner::picture& newest, std::int64_t picture_us,
            std::vector<subtitle_batch>& into);

 private:
  std::string attributes_;
  std::unique_ptr<hls_fetcher> fetcher_;
  omissions& left_out_;
  subtitle_aligner aligner_;
  bool announced_ = false;
  std::int64_t read_us_ = 0;
};

}  // namespace touchline::ingest
