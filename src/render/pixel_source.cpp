#include "render/pixel_source.h"

#include <absl/container/node_hash_map.h>

#include <algorithm>

#include "overlay/compositor.h"
#include "overlay/descriptors.h"
#include "overlay/input/sponsors.h"
#include "pixels/band_content.h"
#include "pixels/mark.h"
#include "util/bytes.h"

namespace touchline::render {
namespace {

using pixels::band_column;
using pixels::band_part;
using band_list = absl::InlinedVector<const pixels::placed_band*, 5>;

/// In the order of a plain segment's held bands.
constexpr std::array plain_columns{band_column::score, band_column::stats, band_column::sponsor};

/// A band's place, and the choices that it depends on. The others are 0.
struct band_key {
  band_column column;
  band_part part;
  combination choices;
  bool plain = false;

  bool operator==(const band_key&) const = default;
  template <class H>
  friend H AbslHashValue(H state, const band_key& key) {
    return H::combine(std::move(state), key.column, key.part, key.choices, key.plain);
  }
};

class pixel_source final : public prepared_source {
 public:
  pixel_source(const model::match_info& match, const model::seal& sealed, pixels::splicer base,
               logo_table logos, std::shared_ptr<pixels::band_cache> cache, int part, held_bands plain_bands)
      : sealed_(sealed),
        part_(part),
        descriptors_(match, sealed),
        base_(std::move(base)),
        logos_(std::move(logos)),
        cache_(std::move(cache)),
        plain_bands_(std::move(plain_bands)) {
    for (const std::string& language : match.choices().languages()) {
      styles_.push_back(pixels::style_in(overlay::phrasebook_for(language)));
      first_with_style_.push_back(
          static_cast<std::uint16_t>(std::ranges::find(styles_, styles_.back()) - styles_.begin()));
    }
    for (const std::string& stats : match.choices().stats()) {
      whole_stats_.push_back(pixels::is_whole_band(stats, descriptors_.tracking_is_live()));
    }
  }

  [[nodiscard]] buffer_chain render(combination variant) const override {
    if (!cache_) {
      throw std::runtime_error("this machine cannot draw bands");
    }
    const std::uint16_t language = variant.language;
    const std::uint16_t stats = variant.stats;
    const std::uint16_t sponsor = variant.sponsor;
    const model::sponsor* record = overlay::find_record(sealed_.sponsors(), sponsor);
    if (record != nullptr && !record->logo_hash().empty() && !logos_.contains(sponsor)) {
      throw std::runtime_error("its sponsor's logo could not be fetched");  // so it is plain, and not billed
    }
    const std::string descriptor = descriptors_.of(variant);
    if (whole_stats_.at(stats)) {
      return assemble(descriptor, {{band_column::score, band_part::caption, {language}},
                                   {band_column::score, band_part::figures, {.mark = variant.mark}},
                                   {band_column::stats, band_part::whole, {.stats = stats}},
                                   {band_column::sponsor, band_part::whole, {.sponsor = sponsor}}});
    }
    return assemble(descriptor,
                    {{band_column::score, band_part::caption, {language}},
                     {band_column::score, band_part::figures, {.mark = variant.mark}},
                     {band_column::stats, band_part::caption, {language, stats}},
                     {band_column::stats, band_part::figures, {first_with_style_[language], stats}},
                     {band_column::sponsor, band_part::whole, {.sponsor = sponsor}}});
  }

  [[nodiscard]] buffer_chain plain() const override {
    return assemble(descriptors_.plain(), {{band_column::score, band_part::whole, {}, true},
                                           {band_column::stats, band_part::whole, {}, true},
                                           {band_column::sponsor, band_part::whole, {}, true}});
  }

  [[nodiscard]] bool only_joins() const override { return base_.pictures_with_bands() == 0; }

 private:
  struct band {
    std::shared_ptr<const pixels::encoded_band> encoded;  // held so that the next segment finds it
    pixels::placed_band placed;
  };

  [[nodiscard]] buffer_chain assemble(const std::string& descriptor,
                                      std::initializer_list<band_key> keys) const {
    std::optional<util::json> parsed;
    band_list shown;
    // A part with no intra picture repeats whatever bands the player already has.
    for (const band_key& key : std::span(keys).first(base_.pictures_with_bands() > 0 ? keys.size() : 0)) {
      shown.push_back(&entry_for(key)
                           .get([&] {
                             return make_band(
                                 key, parsed ? *parsed : parsed.emplace(util::json::parse(descriptor)));
                           })
                           .placed);
    }
    std::vector<shared_bytes> video = base_.splice(shown);
    buffer_chain chain{share(overlay::overlay_box(sealed_, descriptor, part_))};
    chain.insert(chain.end(), std::make_move_iterator(video.begin()), std::make_move_iterator(video.end()));
    return chain;
  }

  pixels::lazy<band>& entry_for(const band_key& key) const {
    const std::scoped_lock lock(mutex_);
    return bands_[key];
  }

  [[nodiscard]] band make_band(const band_key& key, const util::json& descriptor) const {
    const pixels::area where = base_.places().area_of(key.column, key.part);
    std::shared_ptr<const pixels::encoded_band> encoded;
    if (key.plain && !plain_bands_.empty()) {
      encoded = plain_bands_.at(std::ranges::find(plain_columns, key.column) - plain_columns.begin());
    } else if (const auto found = logos_.find(key.choices.sponsor);
               key.column == band_column::sponsor && !key.plain && found != logos_.end()) {
      encoded = cache_->get(base_.places(), where,
                            pixels::sponsor_whole(descriptor, util::to_hex(found->second.hash)),
                            *found->second.file);
    } else {
      util::json content = content_of(key, descriptor);
      if (key.choices.mark != 0) {
        content["mark"] = pixels::code_of({sealed_.number(), key.choices.mark});
      }
      encoded = cache_->get(base_.places(), where, content);
    }
    return {encoded, base_.place(*encoded, where)};
  }

  [[nodiscard]] util::json content_of(const band_key& key, const util::json& descriptor) const {
    const pixels::number_style& style = styles_.at(key.choices.language);
    if (key.column == band_column::score) {
      return key.part == band_part::caption ? pixels::score_caption(descriptor, style)
                                            : pixels::score_figures(descriptor);
    }
    if (key.plain) {
      return pixels::empty_band();
    }
    if (key.column == band_column::sponsor) {
      return pixels::sponsor_whole(descriptor, "");
    }
    if (key.part == band_part::whole) {
      return pixels::stats_whole(descriptor);
    }
    return key.part == band_part::caption ? pixels::stats_caption(descriptor, style)
                                          : pixels::stats_figures(descriptor, style);
  }

  model::seal sealed_;
  int part_;
  overlay::descriptors descriptors_;
  pixels::splicer base_;
  logo_table logos_;
  std::shared_ptr<pixels::band_cache> cache_;
  held_bands plain_bands_;
  // By language.
  std::vector<pixels::number_style> styles_;
  std::vector<std::uint16_t> first_with_style_;
  std::vector<bool> whole_stats_;  // by stats layer

  mutable std::mutex mutex_;
  mutable absl::node_hash_map<band_key, pixels::lazy<band>> bands_;
};

}  // namespace

held_bands draw_plain_bands(pixels::band_cache& cache, const pixels::layout& places,
                            const util::json& score) {
  pixels::black_row(places.columns);  // the splicer's, which is encoded on first use
  return {cache.get(places, places.area_of(band_column::score, band_part::whole), score),
          cache.get(places, places.area_of(band_column::stats, band_part::whole), pixels::empty_band()),
          cache.get(places, places.area_of(band_column::sponsor, band_part::whole), pixels::empty_band())};
}

held_bands blank_bands(const pixels::layout& places) {
  held_bands bands;
  for (const band_column column : plain_columns) {
    const pixels::area where = places.area_of(column, band_part::whole);
    bands.push_back(std::make_shared<const pixels::encoded_band>(
        where.rows, pixels::encode_band(pixels::image(where.columns, 1)).front()));
  }
  return bands;
}

std::shared_ptr<const prepared_source> make_pixel_source(const model::match_info& match,
                                                         const model::seal& sealed, pixels::splicer base,
                                                         logo_table logos,
                                                         std::shared_ptr<pixels::band_cache> cache, int part,
                                                         held_bands plain_bands) {
  return std::make_shared<pixel_source>(match, sealed, std::move(base), std::move(logos), std::move(cache),
                                        part, std::move(plain_bands));
}

}  // namespace touchline::render
