#include "pixels/band_cache.h"

#include <fmt/format.h>

#include <algorithm>

#include "pixels/mark.h"
#include "pixels/modules.h"
#include "util/metrics.h"

namespace touchline::pixels {

using media::h264::macroblock_pixels;

image draw_band(const layout& places, band_slot slot, std::string_view content, const image_files& images,
                std::string* flaw) {
  const area where = places.area_of(slot);
  image band(where.columns, where.rows);
  std::string found = load_painter().paint({.content = content,
                                            .images = images,
                                            .pixels = band.pixels,
                                            .stride = static_cast<int>(where.columns * macroblock_pixels),
                                            .place = places.card_of(slot),
                                            .scale = places.width / 1280.0});
  if (flaw != nullptr) {
    *flaw = std::move(found);
  }
  return band;
}

std::shared_ptr<const encoded_band> band_cache::get(const layout& places, band_slot slot,
                                                    const util::json& content, const image_files& images) {
  static prometheus::Counter& encoded =
      util::counter("touchline_bands_encoded_total", "Bands that this machine has drawn and encoded.");
  const std::string text = util::dump(content);
  const auto held = std::ranges::count_if(content.at("items"), [&](const util::json& item) {
    return item.contains("hash") && images.contains(item.at("hash"));
  });
  const std::shared_ptr<entry> band =
      find_or_add(fmt::format("{} {} {} {} {}", places.hevc ? places.hevc->name() : "", places.width,
                              static_cast<int>(slot), held, text));
  return {band, &band->get([&] {
            encoded.Increment();
            image drawn = draw_band(places, slot, text, images);
            if (content.contains("mark")) {
              draw_mark(drawn, places, places.area_of(slot), content["mark"]);
            }
            return encode_band(drawn, places, places.area_of(slot));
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
