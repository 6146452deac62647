// Runs the decoder and the encoder (commands.h), and gives the HLS files that they make.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "ctl/child_process.h"
#include "ingest/capture_clock.h"
#include "ingest/commands.h"
#include "ingest/multiplex_cutter.h"
#include "ingest/output_folder.h"

namespace touchline::ingest {

struct transcoder_observer {
  std::function<void(hls_file)> file;
  /// After the last file. `error` is empty if the input ended, or stop() was called.
  std::function<void(std::string error)> finished;
};

class transcoder {
 public:
  /// `name` is for its temporary folder. Throws if ffmpeg cannot be started.
  transcoder(io::loop& owner, const std::string& name, input_options input, ladder_options options,
             transcoder_observer observer);

  /// Closes the input. What has been read is still encoded.
  void stop();

 private:
  /// One ffmpeg, and the last that it complained of.
  struct stage {
    std::unique_ptr<ctl::child_process> process;
    std::unique_ptr<descriptor_reader> log;
    std::string complaints;
    std::optional<int> status;
  };

  void start(stage& which, std::vector<std::string> command, std::vector<int> descriptors);
  void on_complaint(stage& which, std::string_view line);
  void on_packet(std::string_view line);
  void await_first_frames();
  void start_encoder(std::string_view first_bytes);
  [[nodiscard]] source_info probe(std::string_view first_bytes) const;
  void on_file(hls_file file);
  void on_encoder_exit();
  [[nodiscard]] std::string input_error() const;

  io::loop& loop_;
  input_options input_;
  ladder_options options_;
  transcoder_observer observer_;
  output_folder folder_;
  channel frames_;  // from the decoder to the encoder
  std::unique_ptr<descriptor_reader> packets_;
  std::optional<multiplex_cutter> cutter_;  // these two get nothing unless segments are in parts
  std::unique_ptr<descriptor_reader> multiplex_;
  capture_clock clock_;
  ladder plan_;
  stage decoder_;
  stage encoder_;
  util::timer startup_;
  util::timer silence_;
  bool stopped_ = false;
};

}  // namespace touchline::ingest
