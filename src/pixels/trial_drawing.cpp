#include "pixels/trial_drawing.h"

#include <algorithm>

#include "util/bytes.h"

namespace touchline::pixels {
namespace {

std::string flaw_in(band_slot slot, const util::json& content, const image_files& images = {}) {
  std::string flaw;
  draw_band(layout(width_for_height(720)), slot, util::dump(content), images, &flaw);
  return flaw;
}

std::string check_texts(const model::looks& looks, band_slot slot, const std::vector<std::string>& texts) {
  util::json theme{{"font", looks.font()}, {"panel", looks.panel_colour()}, {"text", looks.text_colour()}};
  for (const char* key : {"font", "panel", "text"}) {
    if (theme[key].get<std::string>().empty()) {
      theme.erase(key);
    }
  }
  for (const std::string& text : texts) {
    if (std::string flaw = flaw_in(slot, text_band({{"theme", theme}}, text)); !flaw.empty()) {
      return flaw;
    }
  }
  return {};
}

}  // namespace

std::string check_sponsor(util::json descriptor, std::string_view logo) {
  const std::string hash = util::to_hex(util::sha256(logo));
  if (!logo.empty()) {
    descriptor["sponsor_details"]["logo"] = hash;
  }
  return flaw_in(band_slot::sponsor, band_content(band_slot::sponsor, descriptor),
                 {{hash, share(std::string(logo))}});
}

std::string check_crest(std::string_view image) {
  return check_sponsor({{"sponsor", ""}}, image);
}

std::string check_players(const model::looks& looks) {
  std::vector<std::string> names;
  for (const model::player& each : looks.players()) {
    names.insert(names.end(), {each.name(), each.short_name()});
  }
  return check_texts(looks, band_slot::figures, names);
}

std::string check_theme(const model::looks& looks) {
  std::vector<std::string> phrases{"0"};
  std::ranges::transform(looks.phrases(), std::back_inserter(phrases), &model::phrase::text);
  const std::string flaw = check_texts(looks, band_slot::label, phrases);
  return flaw.empty() ? check_texts(looks, band_slot::figures,
                                    {looks.home().name(), looks.home().short_name(), looks.away().name(),
                                     looks.away().short_name()})
                      : flaw;
}

image draw_all_bands(const layout& places, const util::json& descriptor, const number_style& style,
                     const image_files& images) {
  constexpr std::size_t side = media::h264::macroblock_pixels;
  image all(places.columns, places.band_rows);
  for (const band_slot slot : band_slots) {
    const area where = places.area_of(slot);
    const image band = draw_band(places, slot, util::dump(band_content(slot, descriptor, style)), images);
    for (std::size_t line = 0; line < where.rows * side; ++line) {
      std::copy_n(&band.pixels[line * where.columns * side], where.columns * side,
                  &all.pixels[((((where.row * side) + line) * places.columns) + where.column) * side]);
    }
  }
  return all;
}

}  // namespace touchline::pixels
