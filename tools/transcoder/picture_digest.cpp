#include "transcoder/picture_digest.h"

extern "C" {
#include <libavutil/pixdesc.h>
}

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "util/bytes.h"

namespace touchline::ingest {
namespace {

constexpr const char* key = "touchline.digest";
/// One line of each row of macroblocks.
constexpr int line_step = 16;
/// Coding noise in a still picture changes no sample by this much, or hardly any.
constexpr int min_motion_levels = 48;
constexpr std::size_t samples_for_each_moved = 2000;

/// The first component of some lines, in 8 bits.
std::string sample(const AVFrame& decoded) {
  const AVPixFmtDescriptor* format = av_pix_fmt_desc_get(static_cast<AVPixelFormat>(decoded.format));
  const int extra_bits = std::max(format->comp[0].depth - 8, 0);
  std::array<const std::uint8_t*, 4> planes{decoded.data[0], decoded.data[1], decoded.data[2],
                                            decoded.data[3]};
  std::vector<std::uint32_t> line(static_cast<std::size_t>(decoded.width));
  std::string samples;
  for (int y = 0; y < decoded.height; y += line_step) {
    av_read_image_line2(line.data(), planes.data(), std::data(decoded.linesize), format, 0, y, 0,
                        decoded.width, 0, sizeof(std::uint32_t));
    samples.resize(samples.size() + line.size());
    std::ranges::transform(line, samples.end() - decoded.width, [extra_bits](std::uint32_t value) {
      return static_cast<char>(value >> extra_bits);
    });
  }
  return samples;
}

bool has_moved(std::string_view before, std::string_view after) {
  std::size_t moved = 0;
  for (std::size_t at = 0; at < std::min(before.size(), after.size()); ++at) {
    const int change = static_cast<std::uint8_t>(after[at]) - static_cast<std::uint8_t>(before[at]);
    moved += std::abs(change) >= min_motion_levels ? 1 : 0;
  }
  return moved * samples_for_each_moved > after.size();
}

}  // namespace

void picture_digester::attach_digest(AVFrame& decoded) {
  std::string samples = sample(decoded);
  if (has_moved(last_samples_, samples)) {
    before_motion_ = util::stable_hash(last_samples_);
  }
  if (before_motion_) {
    const std::string digest = fmt::format("{:016x}", util::stable_hash(samples, *before_motion_));
    av::check(av_dict_set(&decoded.metadata, key, digest.c_str(), 0), "mark a picture");
  }
  last_samples_ = std::move(samples);
}

std::string_view digest_of(const AVFrame& filtered) {
  const AVDictionaryEntry* entry = av_dict_get(filtered.metadata, key, nullptr, 0);
  return entry == nullptr ? "" : entry->value;
}

}  // namespace touchline::ingest
