// Real ffmpeg, for tests that need what an encoder really writes.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <filesystem>
#include <stdexcept>
#include <string>
#include <vector>

#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::testing {

inline void ffmpeg(const std::string& arguments) {
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): the command is the test's own
  if (std::system(("ffmpeg -nostdin -v error " + arguments).c_str()) != 0) {
    throw std::runtime_error("ffmpeg failed: " + arguments);
  }
}

struct hls_output {
  std::string init;
  std::vector<std::string> segments;
};

/// `arguments` give the inputs and codecs. Segments are fMP4.
inline hls_output encode_hls_every(double segment_s, const std::string& arguments) {
  const scratch_folder folder;
  ffmpeg(
      fmt::format("{} -force_key_frames 'expr:gte(t,n_forced*{})' -f hls -hls_time 2 -hls_list_size 0 "
                  "-hls_segment_type fmp4 {}/live.m3u8",
                  arguments, segment_s, folder.path().string()));
  hls_output output{.init = util::read_file(folder.path() / "init.mp4")};
  const auto next = [&] { return folder.path() / fmt::format("live{}.m4s", output.segments.size()); };
  while (std::filesystem::exists(next())) {
    output.segments.push_back(util::read_file(next()));
  }
  return output;
}

/// With segments of 2 s.
inline hls_output encode_hls(const std::string& arguments) {
  return encode_hls_every(2, arguments);
}

/// Such as "A3 A4 A5", for the segments of a stream that a test calls A.
inline std::string segment_names(char name, int first, int last) {
  std::string text;
  for (int number = first; number <= last; ++number) {
    text += fmt::format("{}{}{}", number == first ? "" : " ", name, number);
  }
  return text;
}

}  // namespace touchline::testing
