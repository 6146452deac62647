// Real ffmpeg, for tests that need what an encoder really writes.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <stdexcept>
#include <string>
#include <vector>

#include "support/scratch_folder.h"
#include "util/file_lock.h"
#include "util/files.h"

namespace touchline::testing {

inline void ffmpeg(const std::string& arguments, const std::filesystem::path& in = ".") {
  const std::string command = fmt::format("cd '{}' && ffmpeg -nostdin -v error {}", in.string(), arguments);
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): the command is the test's own
  if (std::system(command.c_str()) != 0) {
    throw std::runtime_error("ffmpeg failed: " + arguments);
  }
}

/// The folder in which ffmpeg has run with these arguments, which name their outputs by relative paths. The
/// suites of one run share such folders under TOUCHLINE_TEST_MEDIA, since every shard of a suite needs the
/// same video.
inline std::filesystem::path encoded_once(const std::string& arguments) {
  static const scratch_folder own;
  const char* shared = secure_getenv("TOUCHLINE_TEST_MEDIA");
  auto folder =
      (shared != nullptr ? shared : own.path()) / std::to_string(std::hash<std::string>()(arguments));
  std::filesystem::create_directories(folder);
  const util::file_lock lock(folder, std::chrono::minutes(10), "another test is still encoding " + arguments);
  if (!std::filesystem::exists(folder / "done")) {
    ffmpeg("-y " + arguments, folder);
    std::filesystem::create_directory(folder / "done");
  }
  return folder;
}

struct hls_output {
  std::string init;
  std::vector<std::string> segments;
};

/// `arguments` give the inputs and codecs. Segments are fMP4.
inline hls_output encode_hls_every(double segment_s, const std::string& arguments) {
  const std::filesystem::path folder = encoded_once(
      fmt::format("{} -force_key_frames 'expr:gte(t,n_forced*{})' -f hls -hls_time 2 -hls_list_size 0 "
                  "-hls_segment_type fmp4 live.m3u8",
                  arguments, segment_s));
  hls_output output{.init = util::read_file(folder / "init.mp4")};
  const auto next = [&] { return folder / fmt::format("live{}.m4s", output.segments.size()); };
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
