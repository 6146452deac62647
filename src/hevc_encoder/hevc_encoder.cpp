// The module that encodes still pictures with x265, for the bands of HEVC renditions.
#include <x265.h>

#include <memory>
#include <ranges>
#include <stdexcept>

#include "pixels/modules.h"

namespace touchline::pixels {
namespace {

void check(bool succeeded) {
  if (!succeeded) {
    throw std::runtime_error("x265 could not encode a band");
  }
}

class x265_session final : public still_encoder {
 public:
  explicit x265_session(const still_settings& wanted)
      : api_(x265_api_get(wanted.bit_depth)), width_(wanted.width), height_(wanted.height) {
    check(api_ != nullptr);
    settings_ = {api_->param_alloc(), api_->param_free};
    // With that tuning each picture comes out as it goes in.
    check(settings_ && api_->param_default_preset(settings_.get(), "veryfast", "zerolatency") == 0);
    settings_->sourceWidth = width_;
    settings_->sourceHeight = height_;
    settings_->fpsNum = settings_->fpsDenom = 1;
    settings_->bRepeatHeaders = 1;
    settings_->bOpenGOP = 0;
    for (const auto& option : std::views::split(wanted.options + ":pools=none", ':')) {
      const std::string text(option.begin(), option.end());
      const std::size_t equals = text.find('=');
      check(api_->param_parse(settings_.get(), text.substr(0, equals).c_str(),
                              text.substr(equals + 1).c_str()) == 0);
    }
    encoder_ = {api_->encoder_open(settings_.get()), api_->encoder_close};
    check(encoder_ != nullptr);
  }

  std::vector<std::string> encode(std::span<std::uint16_t> planes, int qp) override {
    const std::size_t luma = static_cast<std::size_t>(width_) * height_;
    x265_picture picture;
    api_->picture_init(settings_.get(), &picture);
    picture.bitDepth = 16;
    picture.sliceType = X265_TYPE_IDR;
    picture.forceqp = qp + 1;
    picture.pts = pictures_++;
    picture.planes[0] = planes.data();
    picture.planes[1] = &planes[luma];
    picture.planes[2] = &planes[luma * 5 / 4];
    picture.stride[0] = 2 * width_;  // bytes
    picture.stride[1] = picture.stride[2] = width_;
    x265_nal* units = nullptr;
    std::uint32_t count = 0;
    check(api_->encoder_encode(encoder_.get(), &units, &count, &picture, nullptr) == 1);
    std::vector<std::string> made;
    for (const x265_nal& unit : std::span(units, count)) {
      const std::string_view bytes(reinterpret_cast<const char*>(unit.payload), unit.sizeBytes);
      made.emplace_back(bytes.substr(bytes.find('\1') + 1));  // after the start code
    }
    return made;
  }

 private:
  const x265_api* api_;
  int width_;
  int height_;
  std::int64_t pictures_ = 0;
  std::unique_ptr<x265_param, void (*)(x265_param*)> settings_{nullptr, nullptr};
  std::unique_ptr<x265_encoder, void (*)(x265_encoder*)> encoder_{nullptr, nullptr};
};

class x265_module final : public hevc_encoder {
 public:
  [[nodiscard]] std::unique_ptr<still_encoder> open(const still_settings& wanted) const override {
    return std::make_unique<x265_session>(wanted);
  }
};

}  // namespace
}  // namespace touchline::pixels

const touchline::pixels::hevc_encoder* touchline_hevc_encoder() {
  static const touchline::pixels::x265_module instance;
  return &instance;
}
