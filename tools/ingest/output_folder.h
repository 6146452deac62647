// A temporary folder for ffmpeg's HLS muxer. It hands over each file as it is finished, in that order.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "ingest/descriptor_reader.h"

namespace touchline::ingest {

class output_folder {
 public:
  using handler = std::function<void(std::string name, std::string bytes)>;

  output_folder(io::loop& owner, const std::string& name, handler on_file);
  output_folder(const output_folder&) = delete;
  output_folder& operator=(const output_folder&) = delete;
  ~output_folder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  /// Hands over the files that are finished now.
  void drain() { changes_.drain(); }

 private:
  void on_changes(std::string_view events);

  std::filesystem::path path_;
  handler on_file_;
  descriptor_reader changes_;
};

}  // namespace touchline::ingest
