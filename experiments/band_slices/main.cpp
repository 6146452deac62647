// What each way of getting to ten encrypted slices costs an edge, for one 2 s segment of 1080p25 at 6 Mbit/s.
// See journal/ten-encrypted-slices.md.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "media/cenc/encryption.h"
#include "overlay/descriptors.h"
#include "pixels/band_cache.h"
#include "pixels/band_content.h"
#include "pixels/real_video.h"
#include "pixels/trial_drawing.h"

namespace {

namespace cenc = touchline::media::cenc;
namespace pixels = touchline::pixels;

/// The median of 21 runs, in processor time.
template <class Work>
void report(const char* name, const Work& work) {
  std::vector<double> times_us;
  for (int run = 0; run < 21; ++run) {
    const std::clock_t start = std::clock();
    work();
    times_us.push_back(1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  }
  std::ranges::sort(times_us);
  fmt::print("{:6.0f} us  {}\n", times_us.at(10), name);
}

void report_splicing(const char* name, const std::string& init, const std::string& base,
                     const std::optional<pixels::encrypted_base>& encryption) {
  const pixels::banded_match match;
  const auto make = [&] { return pixels::splicer(init, base, 0, pixels::earlier_bands::repeat, encryption); };
  report(fmt::format("{}: prepare", name).c_str(), make);
  const auto source = touchline::render::make_pixel_source(match.info, match.seal(), make(), {}, match.cache);
  report(fmt::format("{}: 100 combinations", name).c_str(), [&] {
    for (int count = 0; count < 100; ++count) {
      static_cast<void>(source->render({1, 3, 1}));
    }
  });
}

/// One slice cannot hold bands that were encoded apart, so each combination would need this.
void report_encoding_together() {
  const pixels::layout places(1920);
  const pixels::banded_match match;
  const auto descriptor =
      touchline::util::json::parse(touchline::overlay::descriptors(match.info, match.seal()).of({0, 1, 1}));
  const pixels::image whole = pixels::draw_all_bands(places, descriptor, {}, {});
  report("all bands encoded together: 1 combination", [&] { pixels::encode_band(whole); });
}

}  // namespace

int main() try {
  const auto video =
      touchline::testing::encode_hls(pixels::moving_picture(25, 2, "1920x1080") + ",noise=c0s=10:c0f=t " +
                                     pixels::base_arguments(1080) + " -b:v 6M -maxrate 6M -bufsize 12M");
  const std::string& clear = video.segments.at(0);
  const cenc::cipher_key secret{"0123456789abcdef", "an IV, 16 bytes."};
  const std::string encrypted = cenc::encrypt_segment(video.init, clear, secret);
  fmt::print("{} bytes, and {} more once encrypted\n", clear.size(),
             std::ssize(encrypted) - std::ssize(clear));
  report("encrypt the base", [&] { cenc::encrypt_segment(video.init, clear, secret); });
  report_splicing("a clear match", video.init, clear, std::nullopt);
  report_splicing("clear bands", video.init, encrypted, pixels::encrypted_base{});
  report_splicing("encrypted bands", video.init, encrypted, pixels::encrypted_base{secret});
  report_encoding_together();
} catch (const std::exception& failure) {
  fmt::print(stderr, "{}\n", failure.what());
  return 1;
}
