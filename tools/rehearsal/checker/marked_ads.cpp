#include "rehearsal/checker/marked_ads.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <filesystem>
#include <ranges>
#include <utility>

#include "ctl/child_process.h"
#include "media/unsupported.h"
#include "pixels/base_track.h"
#include "pixels/graphics_colour.h"
#include "pixels/modules.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::rehearsal {
namespace {

namespace fs = std::filesystem;

constexpr std::array shares_of_break = {1.0 / 6, 1.0 / 5, 1.0 / 3, 1.0 / 2};
/// A bar is one octal digit: the creative, and then two for the second.
constexpr int base = 8;
constexpr int luma_step = 24;
constexpr int black_luma = 16;  // one step below the digit 0
constexpr long max_ad_seconds = 60;
constexpr long lowest_tone_hz = 300;
constexpr long tone_step_hz = 50;

/// The rest of the picture costs as many bits as the match's does. The outer bars are wide, since a small
/// rendition shrinks the picture to make room for bands.
std::string source_of(std::size_t index) {
  const std::string digit =
      fmt::format("if(lt(X,5),{0},if(lt(X,7),floor(N/25/{1}),mod(floor(N/25),{1})))", index, base);
  return fmt::format(
      "color=s=12x2:r=25,geq=lum='{}+{}*(1+{})':cb=128:cr=128,scale=384:360:flags=neighbor[mark];"
      "testsrc2=s=640x360:r=25,scroll=h=0.003:v=0.01,noise=c0s=10:c0f=t[play];"
      "[play][mark]overlay=128:0[out0];"
      "aevalsrc='sin(2*PI*t*({}+{}*mod(floor(t),{})))/8':s=48000[out1]",
      black_luma, luma_step, digit, tone_hz_of(ad_second{static_cast<std::uint32_t>(index), 0}), tone_step_hz,
      base);
}

}  // namespace

std::string creative_name(std::size_t index) {
  return fmt::format("ad-{}", index);
}

std::vector<marked_ad> encode_marked_ads(double break_s) {
  const fs::path folder =
      fs::temp_directory_path() / ("touchline-ads-" + util::to_hex(util::random_bytes(4)));
  fs::create_directory(folder);
  const absl::Cleanup remove_folder = [&folder] { fs::remove_all(folder); };
  std::vector<marked_ad> made;
  for (const double share : shares_of_break) {
    const long seconds = std::clamp(std::lround(break_s * share), 2 + std::ssize(made), max_ad_seconds);
    ctl::child_process ffmpeg({.argv = {"ffmpeg", "-nostdin", "-loglevel", "error", "-y", "-f", "lavfi", "-i",
                                        source_of(made.size()), "-t", std::to_string(seconds), "-preset",
                                        "ultrafast", "-b:v", "3M", folder / "ad.mp4"},
                               .log = folder / "log"});
    if (ffmpeg.wait() != 0) {
      throw std::runtime_error("ffmpeg could not encode the ads: " + util::read_file(folder / "log"));
    }
    made.push_back({static_cast<std::uint32_t>(seconds), util::read_file(folder / "ad.mp4")});
  }
  return made;
}

std::optional<ad_second> read_ad_mark(std::string_view init, std::string_view key_frame) {
  const pixels::layout places = pixels::layout_of(init);
  const std::size_t width = places.width;
  const auto pictures = pixels::load_decoder().decode(media::locate_video_track(init), {&key_frame, 1},
                                                      static_cast<int>(width / 8));
  media::require(pictures.size() == 1, "it does not decode");
  const auto digit_at = [&](std::size_t percent) {
    const double luma = static_cast<unsigned char>(pictures.front().luma_below.at(width * percent / 100));
    return std::ranges::min(std::views::iota(-1, base), {}, [&](int digit) {
      const auto grey = static_cast<std::uint32_t>((digit + 1) * luma_step * 255 / 219);
      return std::abs(luma - pixels::convert_colour(grey * 0x010101, places.colour()).luma);
    });
  };
  const std::array digits{digit_at(41), digit_at(50), digit_at(59)};
  if (std::ranges::max(digits) < 0) {
    return std::nullopt;
  }
  media::require(std::ranges::min(digits) >= 0, "it is no picture of an ad");
  return ad_second{static_cast<std::uint32_t>(digits[0]),
                   static_cast<std::uint32_t>((digits[1] * base) + digits[2])};
}

long tone_hz_of(const std::optional<ad_second>& second) {
  return second ? lowest_tone_hz + (tone_step_hz * ((second->creative * base) + (second->second % base))) : 0;
}

long read_tone_hz(std::span<const float> levels, std::uint32_t sample_rate) {
  constexpr float audible = 0.01F;
  int cycles = 0;
  bool high = false;
  for (const float level : levels) {
    if (std::abs(level) > audible && !std::exchange(high, level > 0) && high) {
      ++cycles;
    }
  }
  const double seconds = static_cast<double>(levels.size()) / sample_rate;
  return std::lround(cycles / seconds / tone_step_hz) * tone_step_hz;
}

}  // namespace touchline::rehearsal
