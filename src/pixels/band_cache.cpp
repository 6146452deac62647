#include "pixels/band_cache.h"

#include <fmt/format.h>

#include <algorithm>

#include "pixels/mark.h"
#include "pixels/modules.h"
#include "util/metrics.h"

namespace touchline::pixels {

using media::h264::macroblock_pixels;

image draw_band(const layout& places, const area& where, std::string_view content, std::string_view logo,
                std::string* flaw) {
  const std::uint32_t right = std::min((where.column + where.columns) * macroblock_pixels, places.width);
  const std::uint32_t bottom = std::min((where.row + where.rows) * macroblock_pixels,
                                        (places.band_rows * macroblock_pixels) - places.crop_bottom);
  image band(where.columns, where.rows);
  std::string found =
      load_painter().paint({.content = content,
                            .logo = logo,
                            .pixels = band.pixels,
                            .stride = static_cast<int>(where.columns * macroblock_pixels),
                            .width = static_cast<int>(right - (where.column * macroblock_pixels)),
                            .height = static_cast<int>(bottom - (where.row * macroblock_pixels)),
                            .scale = places.width / 1280.0,
                            .divided = where.column > 0});
  if (flaw != nullptr) {
    *flaw = std::move(found);
  }
  return band;
}

std::shared_ptr<const encoded_band> band_cache::get(const layout& places, const area& where,
                                                    const util::json& content, std::string_view logo) {
  static prometheus::Counter& encoded =
      util::counter("touchline_bands_encoded_total", "Bands that this machine has drawn and encoded.");
  const std::string text = util::dump(content);
  const std::shared_ptr<entry> band =
      find_or_add(fmt::format("{} {} {} {} {}", places.width, where.column, where.row, where.rows, text));
  return {band, &band->get([&] {
            encoded.Increment();
            image drawn = draw_band(places, where, text, logo);
            if (content.contains("mark")) {
              draw_mark(drawn, places, where, content["mark"]);
            }
            return encode_band(drawn);
          })};
}

std::shared_ptr<band_cache::entry> band_cache::find_or_add(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  if (bands_.size() >= sweep_at_) {
    absl::erase_if(bands_, [](const auto& each) { return each.second.expired(); });
    sweep_at_ = 2 * bands_.size();
  }
  std::weak_ptr<entry>& known = bands_[key];
  std::shared_ptr<entry> band = known.lock();
  if (!band) {
    known = band = std::make_shared<entry>();
  }
  return band;
}

}  // namespace touchline::pixels
