#include "publishing/folder_video.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "util/files.h"

namespace touchline::publishing {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view how_to_make = "ffmpeg makes them with -f hls -hls_segment_type fmp4";

/// Shorter names first, which puts 9.m4s before 10.m4s. Hidden files are the operating system's.
std::vector<fs::path> files_ending(const fs::path& folder, std::string_view extension) {
  std::vector<fs::path> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.path().extension() == extension && !entry.path().filename().string().starts_with('.')) {
      files.push_back(entry.path());
    }
  }
  std::ranges::sort(files, {}, [](const fs::path& file) { return std::pair(file.native().size(), file); });
  return files;
}

}  // namespace

folder_video::folder_video(const fs::path& folder) : files_(files_ending(folder, ".m4s")) {
  std::vector<fs::path> inits = files_ending(folder, ".mp4");
  if (fs::exists(folder / "init.mp4")) {
    inits = {folder / "init.mp4"};
  }
  if (inits.size() != 1 || files_.empty()) {
    throw std::runtime_error(
        fmt::format("{} should hold init.mp4 and numbered .m4s files; {}", folder.string(), how_to_make));
  }
  init_ = share(util::read_file(inits.front()));
  const auto track = media::read_init(*init_);
  if (!track) {
    throw std::runtime_error(
        fmt::format("{} is not an fMP4 initialisation segment; {}", inits.front().string(), how_to_make));
  }
  track_ = *track;
  std::uint64_t ticks = 0;  // lengths in whole milliseconds would drift
  for (const fs::path& file : files_) {
    const auto timing = media::read_segment(util::read_file(file), track_);
    if (!timing) {
      throw std::runtime_error(
          fmt::format("{} is not an fMP4 segment of this folder's video; {}", file.string(), how_to_make));
    }
    ticks += timing->duration;
    starts_ms_.push_back(
        std::max(static_cast<millis>(ticks * 1000 / track_.timescale), starts_ms_.back() + 1));
  }
}

std::optional<base_segment> folder_video::segment(segment_number number) {
  if (number >= files_.size()) {
    return std::nullopt;
  }
  return base_segment{.bytes = util::read_file(files_[number]),
                      .duration_ms = starts_ms_[number + 1] - starts_ms_[number],
                      .init = init_};
}

millis folder_video::start_ms(segment_number number) const {
  return starts_ms_[std::min<std::size_t>(number, files_.size())];
}

}  // namespace touchline::publishing
