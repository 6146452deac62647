// The module that draws bands: it fits a row of items into a band's width.
#include <algorithm>
#include <cmath>
#include <vector>

#include "painter/items.h"

namespace touchline::painter {
namespace {

using nlohmann::json;
using item_list = std::vector<std::unique_ptr<item>>;

constexpr double padding = 11;
constexpr double gap = 7;
/// In the middle of a card. Words that wrap stay within it, and so within the action safe area.
constexpr double row_height = 44;
/// Text that is too wide is set this much smaller before any of it is cut.
constexpr double small_type = 0.85;

item_list make_items(const band_context& band, const json& contents) {
  item_list items;
  bool has_logo = false;
  for (const json& content : contents) {
    const json& kind = content.at("kind");
    if (kind == "logo") {
      items.push_back(make_logo(band, content));
      has_logo = items.back() != nullptr;
    } else if (kind != "text") {
      items.push_back(make_graphic(band, content));
    } else if (!content.at("text").get_ref<const std::string&>().empty() &&
               !(has_logo && content.value("without_logo_only", false))) {
      items.push_back(make_text(band, content));
    }
  }
  std::erase(items, nullptr);
  return items;
}

/// With no item that shrinks wider than `limit`. Each that shows has a gap after it.
double width_of(const item_list& items, double gap_width, double limit) {
  double total = -gap_width;
  for (const auto& each : items) {
    const double width = each->shrinks() ? std::min(each->width(), limit) : each->width();
    total += width > 0 ? width + gap_width : 0;
  }
  return total;
}

void draw_row(const item_list& items, const rectangle& room, double gap_width, bool right_to_left) {
  double limit = room.width;
  std::vector<item*> longest_first;
  std::ranges::transform(items, std::back_inserter(longest_first), &std::unique_ptr<item>::get);
  for (bool shortened = true; shortened && width_of(items, gap_width, 2 * room.width) > room.width;) {
    std::ranges::stable_sort(longest_first, std::greater{}, &item::width);
    shortened = std::ranges::any_of(longest_first, &item::shorten);
  }
  if (width_of(items, gap_width, 2 * room.width) > room.width) {
    std::ranges::for_each(items, [](const auto& each) { each->set_type_scale(small_type); });
  }
  // The longest texts are cut first.
  while (limit > gap_width && width_of(items, gap_width, limit) > room.width) {
    limit -= gap_width / 2;
  }
  const auto growing = static_cast<double>(std::ranges::count_if(items, &item::grows));
  const double spare = std::max(0.0, room.width - width_of(items, gap_width, limit)) / std::max(growing, 1.0);
  double used = 0;
  for (const auto& each : items) {
    const double own = each->shrinks() ? std::min(each->width(), limit) : each->width();
    const double width = own + (each->grows() ? spare : 0);
    each->draw({room.x + (right_to_left ? room.width - used - width : used), room.y, width, room.height});
    used += width + (own > 0 ? gap_width : 0);
  }
}

class cairo_painter final : public pixels::painter {
 public:
  [[nodiscard]] std::string paint(const pixels::paint_job& job) const override {
    const json content = json::parse(job.content);
    const canvas target(job);
    std::string flaw;
    const colour background = colour::parse(content.at("background"));
    const std::string ink = content.value("ink", "");
    const band_context band{target,
                            job,
                            background,
                            ink.empty() ? background.ink() : colour::parse(ink),
                            content.value("font", ""),
                            content.value("language", "en"),
                            flaw};
    if (band.ink.contrast_with(background) < min_text_contrast) {
      flaw = "The colour of the text is too like that of its panel. Make one of them lighter.";
    }
    const rectangle card{static_cast<double>(job.place.left), 0, static_cast<double>(job.place.width),
                         static_cast<double>(job.place.height)};
    target.fill(card, background);
    draw_row(
        make_items(band, content.at("items")),
        card.centred(card.width - (2 * padding * job.scale), std::min(row_height * job.scale, card.height)),
        gap * job.scale, content.value("rtl", false));
    return flaw;
  }
};

}  // namespace
}  // namespace touchline::painter

const touchline::pixels::painter* touchline_painter() {
  static const touchline::painter::cairo_painter instance;
  return &instance;
}
