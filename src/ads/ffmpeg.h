// Runs ffmpeg and ffprobe on uploaded files, at a low priority, so that sealing never waits for them.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace touchline::ads {

struct colour_facts {
  std::string_view matrix;  // as in media/colour.h
  bool full_range = false;
};

struct file_facts {
  double duration_s = 0;  // of its picture
  colour_facts colour;
  std::string sound;     // the start of a filter graph that gives it in stereo; empty if it has none
  std::string surround;  // the same with all of its channels; empty unless it has over two, with labels
};

/// Its functions throw media::unsupported if a file cannot be read, and std::runtime_error for other
/// failures.
class ffmpeg {
 public:
  /// A program is killed once `wanted` returns false.
  explicit ffmpeg(std::function<bool()> wanted);
  ffmpeg(const ffmpeg&) = delete;
  ffmpeg& operator=(const ffmpeg&) = delete;
  ~ffmpeg();

  /// The file lasts as long as this object.
  [[nodiscard]] std::filesystem::path keep(const char* name, std::string_view bytes) const;
  [[nodiscard]] file_facts probe(const std::filesystem::path& input) const;
  [[nodiscard]] colour_facts probe_colour(const std::filesystem::path& input) const;
  /// By EBU R 128, in LUFS. Nothing for silence.
  [[nodiscard]] std::optional<double> loudness(const std::filesystem::path& input,
                                               const std::string& sound) const;
  /// An fMP4 file of the one stream that the options make.
  [[nodiscard]] std::string encode(const std::filesystem::path& input,
                                   std::vector<std::string> options) const;

 private:
  /// As JSON.
  [[nodiscard]] std::string describe(const std::filesystem::path& input) const;
  /// The file `log` then has what the program printed.
  void run(std::vector<std::string> command, const std::filesystem::path& input,
           const std::vector<std::string>& options) const;

  std::function<bool()> wanted_;
  std::filesystem::path folder_;
};

}  // namespace touchline::ads
