#include "pixels/band_encoder.h"

#include <wels/codec_api.h>

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <stdexcept>

#include "pixels/hevc_bands.h"

namespace touchline::pixels {
namespace {

namespace h264 = media::h264;
using h264::macroblock_pixels;

/// Small text stays sharp.
constexpr int text_qp = 24;
constexpr int exact_qp = 10;
/// A rendition needs three, or four with a mark.
constexpr std::size_t max_open_encoders = 32;

void check(int result) {
  if (result != 0) {
    throw std::runtime_error("OpenH264 could not encode a band");
  }
}

struct rgb {
  int red = 0;
  int green = 0;
  int blue = 0;

  void add(std::uint32_t pixel) {
    red += static_cast<int>(pixel >> 16 & 0xff);
    green += static_cast<int>(pixel >> 8 & 0xff);
    blue += static_cast<int>(pixel & 0xff);
  }
  /// The weights are in 65,536ths.
  [[nodiscard]] std::uint8_t weigh(int of_red, int of_green, int of_blue, int offset) const {
    return static_cast<std::uint8_t>(
        ((red * of_red) + (green * of_green) + (blue * of_blue) + (offset << 16) + (1 << 15)) >> 16);
  }
};

/// Planar 4:2:0 of one row of macroblocks.
void to_i420(std::span<const std::uint32_t> pixels, std::size_t width, std::span<std::uint8_t> out) {
  for (std::size_t index = 0; index < pixels.size(); ++index) {
    rgb one;
    one.add(pixels[index]);
    out[index] = one.weigh(11'966, 40'254, 4064, 16);
  }
  std::size_t chroma = pixels.size();
  for (std::size_t line = 0; line < pixels.size(); line += 2 * width) {
    for (std::size_t index = line; index < line + width; index += 2, ++chroma) {
      rgb four;
      four.add(pixels[index]);
      four.add(pixels[index + 1]);
      four.add(pixels[index + width]);
      four.add(pixels[index + width + 1]);
      out[chroma] = four.weigh(-1649, -5547, 7196, 128);
      out[chroma + (pixels.size() / 4)] = four.weigh(7196, -6536, -660, 128);
    }
  }
}

class row_encoder {
 public:
  row_encoder(std::uint32_t columns, int qp) : width_(static_cast<int>(columns * macroblock_pixels)) {
    ISVCEncoder* created = nullptr;
    check(WelsCreateSVCEncoder(&created));
    encoder_.reset(created);
    int log_level = WELS_LOG_QUIET;
    check(encoder_->SetOption(ENCODER_OPTION_TRACE_LEVEL, &log_level));
    SEncParamExt settings{};
    check(encoder_->GetDefaultParams(&settings));
    SSpatialLayerConfig& layer = settings.sSpatialLayers[0];
    settings.iPicWidth = layer.iVideoWidth = width_;
    settings.iPicHeight = layer.iVideoHeight = macroblock_pixels;
    settings.fMaxFrameRate = layer.fFrameRate = 1;
    settings.iRCMode = RC_OFF_MODE;
    settings.uiIntraPeriod = 1;
    settings.iEntropyCodingModeFlag = 1;
    settings.iLoopFilterDisableIdc = 1;
    settings.iMultipleThreadIdc = 1;
    settings.eSpsPpsIdStrategy = CONSTANT_ID;
    settings.bEnableAdaptiveQuant = settings.bEnableBackgroundDetection = settings.bEnableSceneChangeDetect =
        settings.bEnableDenoise = settings.bEnableFrameSkip = false;
    layer.uiProfileIdc = PRO_MAIN;
    layer.iDLayerQp = qp;
    layer.sSliceArgument.uiSliceMode = SM_SINGLE_SLICE;
    check(encoder_->InitializeExt(&settings));
  }

  h264::slice_data encode(std::span<const std::uint32_t> pixels) {
    std::vector<std::uint8_t> planes(pixels.size() * 3 / 2);
    to_i420(pixels, width_, planes);
    const SSourcePicture picture{
        .iColorFormat = videoFormatI420,
        .iStride = {width_, width_ / 2, width_ / 2},
        .pData = {planes.data(), &planes[pixels.size()], &planes[pixels.size() * 5 / 4]},
        .iPicWidth = width_,
        .iPicHeight = macroblock_pixels};
    SFrameBSInfo output{};
    const std::scoped_lock lock(mutex_);
    check(encoder_->EncodeFrame(&picture, &output));
    return slice_in(output);
  }

 private:
  static h264::slice_data slice_in(const SFrameBSInfo& output) {
    constexpr std::size_t start_code_bytes = 4;
    h264::parameter_sets stream;
    for (const SLayerBSInfo& layer : std::span(output.sLayerInfo).first(output.iLayerNum)) {
      const char* next = reinterpret_cast<const char*>(layer.pBsBuf);
      for (const int length : std::span(layer.pNalLengthInByte, layer.iNalCount)) {
        const std::string_view nal = std::string_view(next, length).substr(start_code_bytes);
        next += length;
        if (h264::type_of(nal) == h264::nal_type::sps) {
          stream.sequence = h264::read_sps(nal);
        } else if (h264::type_of(nal) == h264::nal_type::pps) {
          stream.picture = h264::read_pps(nal);
        } else if (h264::is_slice(nal)) {
          return h264::read_intra_data(nal, stream);
        }
      }
    }
    throw std::runtime_error("OpenH264 skipped a band");
  }

  int width_;
  std::unique_ptr<ISVCEncoder, decltype(&WelsDestroySVCEncoder)> encoder_{nullptr, WelsDestroySVCEncoder};
  std::mutex mutex_;
};

/// An encoder takes 6.6 MB whatever its size, so all threads share one for each width.
std::shared_ptr<row_encoder> open_encoder(std::uint32_t columns) {
  static std::mutex mutex;
  static std::map<std::uint32_t, std::shared_ptr<row_encoder>> encoders;
  const std::scoped_lock lock(mutex);
  if (encoders.size() > max_open_encoders) {
    encoders.clear();
  }
  std::shared_ptr<row_encoder>& encoder = encoders[columns];
  if (!encoder) {
    encoder = std::make_shared<row_encoder>(columns, text_qp);
  }
  return encoder;
}

h264::slice_data black_row(std::uint32_t columns) {
  static std::mutex mutex;
  static std::map<std::uint32_t, h264::slice_data> rows;
  const std::scoped_lock lock(mutex);
  if (!rows.contains(columns)) {
    rows[columns] = row_encoder(columns, exact_qp).encode(image(columns, 1).pixels);
  }
  return rows[columns];
}

}  // namespace

image::image(std::uint32_t macroblock_columns, std::uint32_t macroblock_rows)
    : columns(macroblock_columns),
      rows(macroblock_rows),
      pixels(std::size_t{columns} * rows * macroblock_pixels * macroblock_pixels) {}

encoded_band encode_band(const image& band) {
  const std::size_t row_pixels = band.pixels.size() / band.rows;
  encoded_band rows;
  for (std::size_t row = 0; row < band.rows; ++row) {
    const auto pixels = std::span(band.pixels).subspan(row * row_pixels, row_pixels);
    const bool is_black =
        std::ranges::all_of(pixels, [](std::uint32_t pixel) { return (pixel & 0xffffff) == 0; });
    rows.push_back(is_black ? black_row(band.columns) : open_encoder(band.columns)->encode(pixels));
  }
  return rows;
}

encoded_band encode_band(const image& band, const layout& places, const area& where) {
  return places.hevc ? encode_hevc_band(band, *places.hevc,
                                        std::min(where.columns * macroblock_pixels,
                                                 places.coded_width() - (where.column * macroblock_pixels)))
                     : encode_band(band);
}

encoded_band black_band(const layout& places, const area& where) {
  const encoded_band row = encode_band(image(where.columns, places.block()), places, where);
  return {where.rows / places.block(), row.front()};
}

}  // namespace touchline::pixels
