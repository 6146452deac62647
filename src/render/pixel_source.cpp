#include "render/pixel_source.h"

#include <map>

#include "overlay/compositor.h"
#include "overlay/descriptors.h"
#include "overlay/input/sponsors.h"
#include "pixels/band_content.h"
#include "pixels/mark.h"
#include "util/bytes.h"

namespace touchline::render {
namespace {

using pixels::band_slot;
using pixels::band_slots;

/// The choices that a band depends on. The others are 0.
combination choices_in(band_slot slot, combination all) {
  switch (slot) {
    case band_slot::score:
      return {.language = all.language};
    case band_slot::sponsor:
      return {.sponsor = all.sponsor};
    case band_slot::margin:
      return {.mark = all.mark};
    default:
      return {.language = all.language, .stats = all.stats};
  }
}

class pixel_source final : public prepared_source {
 public:
  pixel_source(const model::match_info& match, const model::seal& sealed, pixels::splicer base,
               pixels::image_files images, std::shared_ptr<pixels::band_cache> cache, int part,
               held_bands plain_bands)
      : sealed_(sealed),
        part_(part),
        descriptors_(match, sealed),
        base_(std::move(base)),
        images_(std::move(images)),
        cache_(std::move(cache)),
        plain_bands_(std::move(plain_bands)) {}

  [[nodiscard]] buffer_chain render(combination variant) const override {
    if (!cache_) {
      throw std::runtime_error("this machine cannot draw bands");
    }
    const model::sponsor* record = overlay::find_record(sealed_.sponsors(), variant.sponsor);
    if (record != nullptr && !record->logo_hash().empty() &&
        !images_.contains(util::to_hex(record->logo_hash()))) {
      throw std::runtime_error("its sponsor's logo could not be fetched");  // so it is plain, and not billed
    }
    return assemble(descriptors_.of(variant), variant);
  }

  [[nodiscard]] buffer_chain plain() const override { return assemble(descriptors_.plain(), std::nullopt); }

  [[nodiscard]] bool only_joins(combination variant) const override {
    const std::scoped_lock lock(mutex_);
    return std::ranges::all_of(slots(), [&](band_slot slot) {
      const auto band = chosen_.find({slot, choices_in(slot, variant)});
      return band != chosen_.end() && band->second.is_made();
    });
  }

 private:
  using encoded_band = std::shared_ptr<const pixels::encoded_band>;

  /// A part with no intra picture repeats whatever bands the player already has.
  [[nodiscard]] std::span<const band_slot> slots() const {
    return std::span(band_slots).first(base_.pictures_with_bands() == 0 ? 0 : band_slots.size());
  }

  auto& entry_in(auto& map, const auto& key) const {
    const std::scoped_lock lock(mutex_);
    return map[key];
  }

  [[nodiscard]] buffer_chain assemble(const std::string& descriptor,
                                      std::optional<combination> variant) const {
    std::optional<util::json> parsed;
    absl::InlinedVector<const pixels::placed_band*, band_slots.size()> shown;
    for (const band_slot slot : slots()) {
      const auto choices = variant ? std::optional(choices_in(slot, *variant)) : std::nullopt;
      shown.push_back(entry_in(chosen_, std::pair(slot, choices)).get([&] {
        const encoded_band band =
            encode(slot, choices, parsed ? *parsed : parsed.emplace(util::json::parse(descriptor)));
        return &entry_in(placed_, band).get([&] { return base_.place(*band, base_.places().area_of(slot)); });
      }));
    }
    std::vector<shared_bytes> video = base_.splice(shown);
    buffer_chain chain{share(overlay::overlay_box(sealed_, descriptor, part_))};
    chain.insert(chain.end(), std::make_move_iterator(video.begin()), std::make_move_iterator(video.end()));
    return chain;
  }

  [[nodiscard]] encoded_band encode(band_slot slot, std::optional<combination> choices,
                                    const util::json& descriptor) const {
    if (!choices) {
      return plain_bands_.empty() ? cache_->get(base_.places(), slot, pixels::band_content(slot, descriptor))
                                  : plain_bands_.at(static_cast<std::size_t>(slot));
    }
    util::json content =
        pixels::band_content(slot, descriptor, pixels::style_in(descriptors_.book(choices->language)));
    if (choices->mark != 0) {
      content["mark"] = pixels::code_of({sealed_.number(), choices->mark});
    }
    return cache_->get(base_.places(), slot, content, images_);
  }

  model::seal sealed_;
  int part_;
  overlay::descriptors descriptors_;
  pixels::splicer base_;
  pixels::image_files images_;
  std::shared_ptr<pixels::band_cache> cache_;
  held_bands plain_bands_;

  mutable std::mutex mutex_;
  /// A plain segment's have no choices.
  mutable std::map<std::pair<band_slot, std::optional<combination>>, pixels::lazy<const pixels::placed_band*>>
      chosen_;
  /// It holds each band, so that the next segment finds it.
  mutable std::map<encoded_band, pixels::lazy<pixels::placed_band>> placed_;
};

}  // namespace

held_bands draw_plain_bands(pixels::band_cache& cache, const pixels::layout& places,
                            const util::json& score) {
  held_bands bands;
  for (const band_slot slot : band_slots) {
    bands.push_back(cache.get(
        places, slot, slot == band_slot::score ? score : pixels::band_content(slot, {{"plain", true}})));
  }
  return bands;
}

held_bands blank_bands(const pixels::layout& places) {
  held_bands bands;
  for (const band_slot slot : band_slots) {
    bands.push_back(
        std::make_shared<const pixels::encoded_band>(pixels::black_band(places, places.area_of(slot))));
  }
  return bands;
}

std::shared_ptr<const prepared_source> make_pixel_source(const model::match_info& match,
                                                         const model::seal& sealed, pixels::splicer base,
                                                         pixels::image_files images,
                                                         std::shared_ptr<pixels::band_cache> cache, int part,
                                                         held_bands plain_bands) {
  return std::make_shared<pixel_source>(match, sealed, std::move(base), std::move(images), std::move(cache),
                                        part, std::move(plain_bands));
}

}  // namespace touchline::render
