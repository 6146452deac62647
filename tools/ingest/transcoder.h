// Runs `touchline-transcoder`, and gives the HLS files that it makes. It is a process of its own, so that a
// decoder's crash loses nothing that is waiting for an origin, and no other command loads FFmpeg's libraries.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "ctl/child_process.h"
#include "ingest/descriptor_reader.h"
#include "ingest/transcoding.h"

namespace touchline::ingest {

struct transcoder_observer {
  std::function<void(hls_file)> file;
  /// After the last file. `error` is empty if the input ended, or stop() was called.
  std::function<void(std::string error)> finished;
};

class transcoder {
 public:
  /// Throws if the process cannot be started.
  transcoder(io::loop& owner, const transcoding_job& job, transcoder_observer observer);

  /// Closes the input. What has been read of a live one is still encoded.
  void stop();
  /// While it stands by, each of its parts starts with a key frame. Only after its first file.
  void set_standing_by(bool standing_by);

 private:
  void on_output(std::string_view bytes);

  transcoder_observer observer_;
  std::unique_ptr<ctl::child_process> process_;
  std::unique_ptr<descriptor_reader> output_;
  std::string unread_;
  std::string failure_;
};

}  // namespace touchline::ingest
