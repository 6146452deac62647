#include "tracing/clip_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <memory>
#include <system_error>

#include "ctl/child_process.h"
#include "pixels/mark.h"

namespace touchline::tracing {
namespace {

constexpr std::size_t line_bytes = pixels::picture_line::extent;
/// The mark is two or three of these high. All are tried, so bars above and below the picture do not matter.
constexpr int lines = 360;
constexpr int frames_per_s = 5;
/// Text or play passes for a code now and then, but hardly for the same one this often.
constexpr int least_sightings = 3;

}  // namespace

readings read_clip(const std::filesystem::path& clip, const std::string& crop) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), "no pipe to ffmpeg could be made");
  }
  using open_file = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;
  const open_file decoded(fdopen(ends[0], "r"), std::fclose);
  open_file childs_end(fdopen(ends[1], "w"), std::fclose);
  const std::string filters = fmt::format("fps={},{}scale={}:{}:flags=area,format=gray", frames_per_s,
                                          crop.empty() ? "" : "crop=" + crop + ",", line_bytes, lines);
  ctl::child_process ffmpeg({.argv = {"ffmpeg", "-nostdin", "-v", "fatal", "-i", "file:" + clip.string(),
                                      "-an", "-vf", filters, "-f", "rawvideo", "-"},
                             .descriptors = {STDIN_FILENO, ends[1], STDERR_FILENO}});
  childs_end.reset();

  std::map<segment_number, std::array<int, pixels::mark_variants + 1>> sightings;
  for (std::array<std::uint8_t, line_bytes> line{};
       std::fread(line.data(), line.size(), 1, decoded.get()) == 1;) {
    if (const auto symbol = pixels::read_mark(line)) {
      ++sightings[symbol->number].at(symbol->variant);
    }
  }
  if (ffmpeg.wait() != 0) {
    throw std::runtime_error(fmt::format("ffmpeg cannot read {} as video{}", clip.string(),
                                         crop.empty() ? "" : " with that crop"));
  }
  readings read;
  for (const auto& [number, by_variant] : sightings) {
    if (const auto* most = std::ranges::max_element(by_variant); *most >= least_sightings) {
      read[number] = static_cast<std::uint8_t>(most - by_variant.begin());
    }
  }
  return read;
}

}  // namespace touchline::tracing
