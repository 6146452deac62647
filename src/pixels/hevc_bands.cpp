#include "pixels/hevc_bands.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <stdexcept>

#include "media/hevc/slices.h"
#include "media/hevc/x265_options.h"
#include "media/unsupported.h"
#include "pixels/graphics_colour.h"
#include "pixels/modules.h"

namespace touchline::pixels {
namespace {

namespace hevc = media::hevc;

constexpr std::size_t row_lines = std::size_t{hevc_block_macroblocks} * media::h264::macroblock_pixels;

/// Planar 4:2:0 of the first `width` columns, in the top bits of each sample.
std::vector<std::uint16_t> planes_of(std::span<const std::uint32_t> pixels, std::size_t width,
                                     const hevc_format& format) {
  const std::uint32_t bits = format.blocks.bit_depths[0];
  const auto sample = [bits](double value) {
    return static_cast<std::uint16_t>(std::lround(value * (1U << (bits - 8))) << (16 - bits));
  };
  const std::size_t stride = pixels.size() / row_lines;
  const std::size_t luma = width * row_lines;
  std::vector<std::uint16_t> planes(luma * 3 / 2);
  absl::flat_hash_map<std::uint32_t, ycbcr> converted;  // graphics have few colours
  for (std::size_t square = 0; square < luma / 4; ++square) {
    ycbcr sum;
    for (std::size_t corner = 0; corner < 4; ++corner) {
      const std::size_t x = (2 * square % width) + (corner % 2);
      const std::size_t y = (2 * square / width * 2) + (corner / 2);
      const auto [known, is_new] = converted.try_emplace(pixels[(y * stride) + x]);
      const ycbcr& colour =
          is_new ? known->second = convert_colour(known->first, format.colour) : known->second;
      planes[(y * width) + x] = sample(colour.luma);
      sum.blue += colour.blue;
      sum.red += colour.red;
    }
    planes[luma + square] = sample(sum.blue / 4);
    planes[(luma * 5 / 4) + square] = sample(sum.red / 4);
  }
  return planes;
}

class hevc_row_encoder {
 public:
  hevc_row_encoder(const hevc_format& format, std::uint32_t width)
      : format_(format),
        width_(width),
        encoder_(load_hevc_encoder().open({.width = static_cast<int>(width),
                                           .height = row_lines,
                                           .bit_depth = static_cast<int>(format.blocks.bit_depths[0]),
                                           .options = hevc::x265_options(format.blocks, format.residuals)})),
        black_(encode_at(std::vector<std::uint32_t>(width * row_lines), black_qp)) {}

  hevc::slice_data encode(std::span<const std::uint32_t> pixels) {
    const bool is_black =
        std::ranges::all_of(pixels, [](std::uint32_t pixel) { return (pixel & 0xffffff) == 0; });
    return is_black ? black_ : encode_at(pixels, lettering_qp);
  }

 private:
  static constexpr int lettering_qp = 26;
  static constexpr int black_qp = 4;  // whose step is 1

  hevc::slice_data encode_at(std::span<const std::uint32_t> pixels, int qp) {
    std::vector<std::uint16_t> planes = planes_of(pixels, width_, format_);
    std::unique_lock lock(mutex_);
    const std::vector<std::string> units = encoder_->encode(planes, qp);
    lock.unlock();
    hevc::parameter_sets own;
    for (const std::string_view nal : units) {
      if (hevc::type_of(nal) == hevc::nal_type::sps) {
        own.sequence = hevc::read_sps(nal);
      } else if (hevc::type_of(nal) == hevc::nal_type::pps) {
        own.picture = hevc::read_pps(nal);
      } else if (hevc::is_slice(nal)) {
        const hevc::slice_header header = hevc::read_slice_header(nal, {&own, 1});
        own.picture.tools.wavefronts = format_.residuals.wavefronts;  // one row is the same either way
        media::require(own.sequence.tools == format_.blocks && own.picture.tools == format_.residuals,
                       "bands could not be encoded with the same HEVC tools");
        return {header.qp, media::h264::unescape(nal.substr(header.bytes))};
      }
    }
    throw std::runtime_error("x265 skipped a band");
  }

  hevc_format format_;
  std::uint32_t width_;
  std::mutex mutex_;
  std::unique_ptr<still_encoder> encoder_;
  hevc::slice_data black_;
};

/// Opening one costs more than a band does, so all threads share one for each format and width.
std::shared_ptr<hevc_row_encoder> shared_encoder(const hevc_format& format, std::uint32_t width) {
  constexpr std::size_t max_open = 32;  // a rendition needs five
  static std::mutex mutex;
  static std::map<std::pair<std::string, std::uint32_t>, std::shared_ptr<hevc_row_encoder>> encoders;
  const std::scoped_lock lock(mutex);
  if (encoders.size() > max_open) {
    encoders.clear();
  }
  std::shared_ptr<hevc_row_encoder>& encoder = encoders[{format.name(), width}];
  if (!encoder) {
    encoder = std::make_shared<hevc_row_encoder>(format, width);
  }
  return encoder;
}

}  // namespace

encoded_band encode_hevc_band(const image& band, const hevc_format& format, std::uint32_t coded_width) {
  const std::size_t row_pixels = row_lines * band.columns * media::h264::macroblock_pixels;
  const std::shared_ptr<hevc_row_encoder> encoder = shared_encoder(format, coded_width);
  encoded_band rows;
  for (std::size_t first = 0; first < band.pixels.size(); first += row_pixels) {
    rows.push_back(encoder->encode(std::span(band.pixels).subspan(first, row_pixels)));
  }
  return rows;
}

}  // namespace touchline::pixels
